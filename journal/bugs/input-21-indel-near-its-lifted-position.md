# An indel near its GRCh37 position is refused

Finder: the tester of the clients. Under `Variant,GRCh37_location`, the row `1-500-GCA-G,1:580` gets `assembly_mismatch` on GRCh38.

Cause: a position within 100 bases counts as the indel's own, so the title states its assembly.

Not fixed, because the same bytes are right input for both assemblies:

- The variant is on GRCh38, and its locus is 80 bases further on GRCh37.
- The variant is on GRCh37, and the location is that of HGVS, at the other end of a repeat of 80 bases.

Accepting the row answers the second file on the wrong assembly, which can be "absent". The refusal names the assembly.

Rejected: letting the other rows decide, which answers the one unlifted indel of a lifted table. Measuring the repeat, which needs the
reference of GRCh37, and a service on GRCh38 lacks it.

The tester of answers found the same refusal for an SNV that has one position on both assemblies, such as JAK2 V617F. Its row equals that of
an SNV that was not lifted.

Test: `test_indel_near_its_position_on_another_assembly`, which is expected to fail.
