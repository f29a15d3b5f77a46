# An assembly ID such as `GRCh38p14` turned the human rules off

Found by an independent tester of 0.4. With GRCh38's reference under that ID, a carrier in PAR1 was "absent" on the other sex chromosome, males were hemizygous there, and a target that states GRCh37 was answered.
About 20 places take the build from the ID, in the coordinator, the workers and each client.

| Option | Result |
| --- | --- |
| Take the build from the reference's lengths everywhere | Registration moves Y's records to X, so each stored dataset of such an assembly would have to be read again first. Clients compare a list's stated build with the ID, and would each need a new field. Not built. |
| Accept more spellings as aliases | Turns the rules on for stored datasets that were registered without them, and does nothing for `ref38`. |
| Refuse a human reference under an ID that names no build | Chosen. The ID and the reference then agree by construction, for all 20 places. |

Without a reference, an ID that contains a build's name and is no alias is refused too.

## Cost

A cluster cannot have two references of one build. An assembly that an earlier release registered so keeps answering: a stated build is compared with that of its reference.

## Without a reference

`ref38` could still be registered without a reference, and then a list of GRCh37 was answered. With a reference it was not, because each entry carries its stated build to the service; only `annotate` ignored a header without lengths.

A registration now stores the build that the contig lengths in its headers identify. If the datasets of such an assembly agree, that build counts like a reference's. `annotate` sends its header's build in its check.
Refusing those datasets instead would have blocked the next registration of each existing one. A dataset of 0.4 gets its build at its next registration, and where no header has a length, nothing tells the build.

## Pseudoautosomal targets

At first, each target that overlapped a pseudoautosomal region was refused under such an ID. That refused a whole X or Y, which 0.4 had answered, and also in the usual case of a masked Y, where X has all the data.

Now a target of Y moves to X as under a named build, and the datasets' extents on Y tell whether a record can have stayed there.

| Target | No consulted extent of Y overlaps its copy | One does |
| --- | --- | --- |
| A region or a gene | Answered from X | Both copies are searched, and the people united |
| With consequences, a reciprocal overlap, or positions where X and Y differ | Answered from X | Refused: the filter has the coordinates of X |
| A variant | Answered from X | Refused: a lookup has one contig, and the two have different strata |

The refusal names the region query and the registration as remedies. Workers take the build from the dataset, so males are diploid in both copies; under 0.4, `sex_column` made them haploid there.

Tests: `test_unnamed_build.py`, and the end of `summary_with_moved_records_needs_an_assembly_that_moves_them`. The refusals on an earlier release's assembly were checked on a cluster that 0.4 had written, and have no test.
