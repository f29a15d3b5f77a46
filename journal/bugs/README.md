# Bug reports

Each report records a bug, its cause and what was done about it. `scripts/index-journal` generates this index.

- [absent-1-coverage-follows-filter](absent-1-coverage-follows-filter.md): A large deletion was "absent" in files of small variants
- [absent-2-related-variants-in-repeats](absent-2-related-variants-in-repeats.md): Related variants were missed in a repeat
- [absent-3-gaps-of-each-file](absent-3-gaps-of-each-file.md): One file's records closed another file's gap
- [absent-4-reference-check](absent-4-reference-check.md): Files of another assembly passed the check of REF
- [absent-5-unverified-datasets](absent-5-unverified-datasets.md): Unverified datasets gave a final "absent"
- [absent-6-filtered-variant](absent-6-filtered-variant.md): A variant that the filter left out was "absent"
- [absent-7-type-filters](absent-7-type-filters.md): Type and length filters missed other spellings
- [absent-8-combination-without-coverage](absent-8-combination-without-coverage.md): `combine: all` was "absent" with nobody covered for all
- [absent-9-empty-files](absent-9-empty-files.md): An empty CNV file covered SNVs
- [absent-10-reference-rewritten](absent-10-reference-rewritten.md): A reference that was rewritten in place gave wrong bases
- [absent-11-panel-without-targets](absent-11-panel-without-targets.md): A panel or an exome without targets covered whole contigs
- [absent-12-lines-without-reads](absent-12-lines-without-reads.md): "Absent" where the file said that there were no reads
- [absent-13-pseudoautosomal-records](absent-13-pseudoautosomal-records.md): Queries and records moved from Y to X by different rules
- [absent-14-zero-allele-number](absent-14-zero-allele-number.md): AC=0 with AN=0 hid a sites-only record
- [absent-15-changed-file-unnoticed](absent-15-changed-file-unnoticed.md): A changed file went unnoticed or was forgotten
- [absent-16-stale-summaries](absent-16-stale-summaries.md): A stale or foreign summary gave "absent"
- [absent-17-unverified-block-size](absent-17-unverified-block-size.md): A block's size was used before it was verified
- [absent-18-region-between-breakends](absent-18-region-between-breakends.md): A region between two breakends was "absent"
- [absent-19-files-split-by-type](absent-19-files-split-by-type.md): A file covered small variants of a type that it does not have
- [absent-20-targets-of-another-assembly](absent-20-targets-of-another-assembly.md): Targets covered bases that nobody had sequenced
- [absent-21-region-with-only-structural-coverage](absent-21-region-with-only-structural-coverage.md): A region was "absent" although only structural variants were covered
- [absent-22-short-symbolic-call](absent-22-short-symbolic-call.md): A short symbolic call made a region "absent" under `max_length`
- [absent-23-uncovered-line-without-alt](absent-23-uncovered-line-without-alt.md): `0/0` on a line without an ALT counted outside its file's coverage
- [absent-24-region-of-uncalled-lines](absent-24-region-of-uncalled-lines.md): A region of only uncalled lines was "absent"
- [absent-27-depth-bin-from-zero](absent-27-depth-bin-from-zero.md): A mosdepth bin without reads was a target
- [absent-31-record-after-the-stated-end](absent-31-record-after-the-stated-end.md): A related record just after a query's END was not read
- [absent-32-alleles-of-no-structural-caller](absent-32-alleles-of-no-structural-caller.md): `<*:DEL>` and repeat alleles made large deletions "absent"
- [absent-33-mate-without-a-record](absent-33-mate-without-a-record.md): The second breakpoint of a translocation was "absent"
- [absent-34-indel-before-its-region](absent-34-indel-before-its-region.md): An indel that left-aligns out of an exon is not in that exon
- [absent-35-uncalled-line-of-another-alt](absent-35-uncalled-line-of-another-alt.md): An uncalled region of an all-sites VCF was "absent" beside somebody else's variant
- [absent-37-introns-of-bed12](absent-37-introns-of-bed12.md): A padded or unnamed BED12 line covered its introns
- [absent-38-depth-of-zero](absent-38-depth-of-zero.md): A line of depth 0 was a target
- [absent-39-panel-beside-a-withdrawal](absent-39-panel-beside-a-withdrawal.md): A panel counted as a genome if somebody was withdrawn in the same registration
- [absent-42-position-of-one-of-too-many-mates](absent-42-position-of-one-of-too-many-mates.md): A dataset with over 500,000 unpaired breakends lacked their mates' positions
- [absent-43-mate-in-a-hot-block](absent-43-mate-in-a-hot-block.md): A hot block was "absent" at a mate after a withdrawal
- [absent-44-repeat-file-with-only-reference-calls](absent-44-repeat-file-with-only-reference-calls.md): A repeat genotyper's file without a variant covered every SNV
- [absent-45-deletion-that-starts-in-a-gap](absent-45-deletion-that-starts-in-a-gap.md): A deletion that starts in a missing shard was "absent"
- [absent-46-breakend-of-another-person](absent-46-breakend-of-another-person.md): Another person's breakend was taken for a mate's record
- [absent-47-indel-filter-with-structural-coverage](absent-47-indel-filter-with-structural-coverage.md): A search for `INDEL` was "absent" from structural coverage alone
- [absent-48-lines-without-alt-of-other-callers](absent-48-lines-without-alt-of-other-callers.md): A structural caller's line with the ALT `.` was taken for a gVCF block
- [absent-49-gvcf-without-records](absent-49-gvcf-without-records.md): The person of a gVCF without records was reference in all targets
- [absent-50-declared-types-of-two-callers](absent-50-declared-types-of-two-callers.md): Declared types of both kinds applied to every file
- [absent-51-kind-from-a-withdrawn-file](absent-51-kind-from-a-withdrawn-file.md): An empty file kept the kind that it took from a withdrawn person's file
- [absent-52-beacon-wildcard-at-an-uncalled-base](absent-52-beacon-wildcard-at-an-uncalled-base.md): A Beacon wildcard was false at a base without calls
- [absent-53-missing-indel-file-in-an-old-summary](absent-53-missing-indel-file-in-an-old-summary.md): A summary of 0.2 hides a missing indel file
- [absent-54-reference-calls-beside-an-uncalled-indel](absent-54-reference-calls-beside-an-uncalled-indel.md): An uncalled indel overruled the reference calls at its anchor base
- [absent-55-other-uncalled-lines](absent-55-other-uncalled-lines.md): An SNV was "absent" on an uncalled line with the ALT `*`, and inside an uncalled MNV
- [absent-56-gvcf-inside-an-uncalled-mnv](absent-56-gvcf-inside-an-uncalled-mnv.md): A verdict inside an uncalled MNV of a gVCF depended on the cache
- [absent-57-nested-segments](absent-57-nested-segments.md): A called segment overrides an uncalled one inside it
- [absent-58-uncalled-line-beside-a-line-without-gt](absent-58-uncalled-line-beside-a-line-without-gt.md): A line without GT hides an uncalled line of another ALT
- [absent-59-blocks-with-a-spelled-reference](absent-59-blocks-with-a-spelled-reference.md): Reference blocks with a spelled REF covered nothing
- [absent-65-beacon-placeholder-in-a-range](absent-65-beacon-placeholder-in-a-range.md): A Beacon range with `referenceBases=N` missed a spelled deletion
- [absent-66-short-symbolic-query](absent-66-short-symbolic-query.md): A symbolic query of under 50 bases missed its spelled form
- [absent-67-mnv-as-two-indels](absent-67-mnv-as-two-indels.md): An MNV was "absent" if a file wrote it as a deletion and an insertion
- [absent-67-regression-omitted-dataset](absent-67-regression-omitted-dataset.md): One indel beside an absent MNV removed its dataset from `result.datasets`
- [absent-68-duplication-as-insertion](absent-68-duplication-as-insertion.md): A search for duplications missed one that is written as an insertion
- [absent-68-insertion-without-anchor](absent-68-insertion-without-anchor.md): A search for duplications missed a tandem copy without an anchor base
- [absent-69-backup-during-the-upgrade](absent-69-backup-during-the-upgrade.md): A backup during the rolling upgrade lost breakend links
- [absent-70-reference-call-over-a-trimmed-line](absent-70-reference-call-over-a-trimmed-line.md): An uncalled variant of a split joint file was "absent"
- [absent-71-to-73](absent-71-to-73.md): Three wrong absents after the general rules
- [absent-74-and-76](absent-74-and-76.md): Three gaps in the comparison of haplotypes
- [absent-75-and-count-49](absent-75-and-count-49.md): An allele without an end in skipped bases, and a disputed count
- [calls-101-doubled-dosage](calls-101-doubled-dosage.md): `min_dosage` with `people` doubled every dosage
- [calls-102-tracks-of-another-position](calls-102-tracks-of-another-position.md): A hot block read the calls of another position
- [calls-103-lost-possible-interval](calls-103-lost-possible-interval.md): A hot block lost a possible interval
- [calls-104-female-witness-on-y](calls-104-female-witness-on-y.md): Resident keys took a female's call on Y as a witness
- [calls-105-hidden-carriers](calls-105-hidden-carriers.md): A carrier whom `pass_only` or `calls` hid gave "absent"
- [calls-106-people-changed-the-frequency](calls-106-people-changed-the-frequency.md): `people` changed the frequency of `max_carrier_frequency`
- [calls-107-singletons-of-merged-files](calls-107-singletons-of-merged-files.md): A singleton of a merged, trio or batch file was common
- [calls-108-zero-homozygotes](calls-108-zero-homozygotes.md): `homozygous_count` was 0 where the carriers were not counted
- [calls-109-search-in-a-long-repeat](calls-109-search-in-a-long-repeat.md): A miss in a long tandem repeat took seconds
- [calls-110-low-quality-as-reference](calls-110-low-quality-as-reference.md): With the assay `merged`, a low-quality carrier counted as reference
- [calls-111-half-call](calls-111-half-call.md): `min_dosage` 2 was "absent" beside `./1`
- [calls-112-male-depth-on-x](calls-112-male-depth-on-x.md): `calls: high_quality` ignored the sex on X
- [calls-113-bounds-of-the-comparison](calls-113-bounds-of-the-comparison.md): The comparison of haplotypes gave "absent" beyond its bounds
- [calls-114-first-64-bases](calls-114-first-64-bases.md): Counts used only the first 64 affected bases
- [calls-115-silently-low-counts](calls-115-silently-low-counts.md): Two counts were too low without a sign
- [calls-116-other-cost-model](calls-116-other-cost-model.md): An edit that only another cost model aligns was "absent"
- [calls-117-indel-codes-and-the-boundary-of-y](calls-117-indel-codes-and-the-boundary-of-y.md): An indel with the codes I and D, and an allele across a boundary of Y
- [calls-118-invalid-alleles-in-a-region](calls-118-invalid-alleles-in-a-region.md): Exchanged REF and ALT gave "absent" for a protein change, `lof` and a region
- [calls-119-dosage-with-a-trusted-index](calls-119-dosage-with-a-trusted-index.md): A dataset with `trust_index` ignored `min_dosage`
- [calls-120-inexact-limit](calls-120-inexact-limit.md): A variant at the limit of `max_carrier_frequency` was "absent"
- [calls-121-overlapping-variants-of-two-assemblies](calls-121-overlapping-variants-of-two-assemblies.md): `overlapping_variant_count` counted a variant once for each assembly
- [calls-122-contig-of-unconsulted-datasets](calls-122-contig-of-unconsulted-datasets.md): A contig of only unconsulted datasets was not refused
- [calls-123-witness-beyond-the-blocks](calls-123-witness-beyond-the-blocks.md): Two regressions that `feature_pairs` found before the release
- [calls-124-miss-in-a-run](calls-124-miss-in-a-run.md): A miss inside one person's long run of SNVs is inconclusive
- [calls-125-uncounted-alignments](calls-125-uncounted-alignments.md): A miss in a variable repeat still took seconds
- [calls-126-haploid-copy-number](calls-126-haploid-copy-number.md): A one-copy deletion of gCNV was biallelic
- [calls-127-two-lines-of-one-variant](calls-127-two-lines-of-one-variant.md): Two lines of one variant are one allele
- [calls-128-lost-data-age](calls-128-lost-data-age.md): A stale site was missing from `stale_sites`
- [calls-129-indel-across-the-boundary-of-y](calls-129-indel-across-the-boundary-of-y.md): An indel across the end of PAR1 on Y was absent
- [calls-130-witness-off-target](calls-130-witness-off-target.md): A deletion was absent although nobody whose call set covers it was called
- [calls-131-reason-of-unknown-carriers](calls-131-reason-of-unknown-carriers.md): `filtered` displaced `no_genotypes` in a combination
- [calls-132-filtered-without-counts](calls-132-filtered-without-counts.md): A filtered variant had the count 0 instead of `null`
- [calls-133-overhang-of-the-last-period](calls-133-overhang-of-the-last-period.md): A computed summary has missing calls after a contig's last period
- [calls-134-one-deletion-as-two-alleles](calls-134-one-deletion-as-two-alleles.md): One heterozygous deletion met `min_dosage` 2
- [calls-135-singleton-in-a-small-cohort](calls-135-singleton-in-a-small-cohort.md): The only carrier made a variant too common
- [calls-136-indel-beside-a-structural-record](calls-136-indel-beside-a-structural-record.md): A spelled indel was absent beside a structural caller's record of it
- [calls-137-uncounted-carrier-of-all](calls-137-uncounted-carrier-of-all.md): `combine: all` missed possible carriers of a present entry
- [calls-138-flank-of-a-short-symbolic-allele](calls-138-flank-of-a-short-symbolic-allele.md): `max_length` ignored the other placements of a short symbolic allele
- [calls-139-one-deletion-still-biallelic](calls-139-one-deletion-still-biallelic.md): Two more forms of one heterozygous deletion meet `min_dosage` 2 (open)
- [clients-101-page-drops-conditions](clients-101-page-drops-conditions.md): The page dropped "Two alleles or more" and showed "Present"
- [clients-102-repeated-option](clients-102-repeated-option.md): A repeated file option kept only its last value
- [clients-103-split-waiting-list](clients-103-split-waiting-list.md): The ID of an interrupted split list had only its first part
- [clients-104-annotation-zeros](clients-104-annotation-zeros.md): An annotation had a frequency of 0 for an inconclusive allele, and hid unconsulted datasets
- [clients-105-stated-assembly](clients-105-stated-assembly.md): A stated assembly was ignored
- [clients-106-other-variant](clients-106-other-variant.md): VEP's indel was answered as its rsID's SNV, and a frame's END was ignored
- [clients-107-page-watches](clients-107-page-watches.md): The page deleted two watches, made duplicates and showed no new event
- [clients-108-beacon-filters](clients-108-beacon-filters.md): Beacon ignored unknown fields of a filter, and refused two numbers of one column
- [clients-109-slow-links](clients-109-slow-links.md): A second interruption ended a download, and a slow uplink ended an annotation
- [clients-110-python-errors](clients-110-python-errors.md): Python raised KeyError in an export, and lost a partial result in a pool
- [clients-111-page-lists](clients-111-page-lists.md): The page broke a restored list, filtered too little text, and misnamed a cancellation
- [clients-112-misleading-output](clients-112-misleading-output.md): Targets and errors were misnamed
- [clients-113-smaller-page-faults](clients-113-smaller-page-faults.md): Smaller faults of the page
- [clients-114-other-networks](clients-114-other-networks.md): seqr and the GDI portal displayed hits as misses
- [clients-115-sign-in](clients-115-sign-in.md): The sign-in dropped the ID token's groups, and identified the client twice
- [clients-116-annotated-bcf](clients-116-annotated-bcf.md): An annotated BCF had short spans, and genotypes changed from VCF 4.4
- [clients-117-restored-list-assembly](clients-117-restored-list-assembly.md): After Back, the page answered a GRCh37 file on GRCh38
- [clients-118-search-again-options](clients-118-search-again-options.md): "Search again" dropped the transcript and the padding
- [clients-119-list-ends-and-blocks](clients-119-list-ends-and-blocks.md): A list took a short END beside a longer SVLEN, and a block without ALT for an error
- [clients-120-truncated-list](clients-120-truncated-list.md): A truncated VCF list was a complete "absent"
- [clients-121-beacon-counts](clients-121-beacon-counts.md): Beacon counted withdrawn people, and gave 0 results beside a hit
- [clients-122-untitled-row-number](clients-122-untitled-row-number.md): An untitled row that starts with its number was answered at another position
- [clients-123-frame-mentions-assembly](clients-123-frame-mentions-assembly.md): Python answered a frame on another assembly than it mentioned
- [clients-124-bedpe](clients-124-bedpe.md): A BEDPE file was answered for its first regions only
- [clients-125-four-columns-lose-their-titles](clients-125-four-columns-lose-their-titles.md): A TSV file of only four fields was read as 1-based under any title
- [count-1-sheet-loses-withdrawal](count-1-sheet-loses-withdrawal.md): A hand-edited sheet lost a withdrawal
- [count-2-manifest-invents-people](count-2-manifest-invents-people.md): A manifest invented and merged people
- [count-3-summary-in-two-datasets](count-3-summary-in-two-datasets.md): A summary let the same files into a second dataset
- [count-4-combination-counts](count-4-combination-counts.md): The counts of `combine` did not add up
- [count-5-frequencies-of-complete-sites](count-5-frequencies-of-complete-sites.md): A frequency filter used a site that the answer called incomplete
- [count-6-withdrawn-person-stays](count-6-withdrawn-person-stays.md): A withdrawn person stayed in the answers
- [count-7-sample-names](count-7-sample-names.md): Calls went to the wrong people
- [count-8-symbolic-dosages](count-8-symbolic-dosages.md): Dosages of several symbolic ALTs were wrong
- [count-9-off-target-calls](count-9-off-target-calls.md): Off-target carriers were miscounted
- [count-10-one-variant-in-two-notations](count-10-one-variant-in-two-notations.md): SPDI beside VCF fields counted twice
- [count-10-structural-spellings](count-10-structural-spellings.md): A structural allele in two spellings counted twice
- [count-11-catalog-version-falls](count-11-catalog-version-falls.md): A running query's `catalog_version` fell
- [count-11-fields-that-depended-on-timing](count-11-fields-that-depended-on-timing.md): Three fields depended on caches or timing
- [count-12-local-genotypes-in-bcf](count-12-local-genotypes-in-bcf.md): A BCF file with LGT was unreadable
- [count-13-refusal-by-position](count-13-refusal-by-position.md): Whether a malformed record was refused depended on its position
- [count-14-unverified-counts](count-14-unverified-counts.md): The count of an unverified dataset can miss a record
- [count-15-split-sample-count](count-15-split-sample-count.md): The `sample_count` of a split list was too low
- [count-16-old-summaries](count-16-old-summaries.md): Wrong answers from summaries of 0.2
- [count-17-regions-of-another-assembly](count-17-regions-of-another-assembly.md): Files lost their coverage of X outside the pseudoautosomal regions of another assembly
- [count-18-stray-call-of-a-split-file](count-18-stray-call-of-a-split-file.md): The only indel in files of SNVs had frequency 1
- [count-20-restored-summary-path](count-20-restored-summary-path.md): Another cohort's summary at a restored dataset's path counted twice
- [count-21-refined-strata](count-21-refined-strata.md): People counted inside their own gap, or lost coverage to another's
- [count-23-misplaced-no-and-negated-notes](count-23-misplaced-no-and-negated-notes.md): One misplaced `no` let a misplaced withdrawal pass
- [count-25-span-of-a-symbolic-query](count-25-span-of-a-symbolic-query.md): A deletion's query was covered only at its POS
- [count-26-local-alleles-of-hail](count-26-local-alleles-of-hail.md): Hail's LGT with LA was read as sites-only
- [count-27-row-beside-a-line-without-alt](count-27-row-beside-a-line-without-alt.md): A row counted another dataset's uncalled people as reference
- [count-30-frequency-of-a-repeat-allele](count-30-frequency-of-a-repeat-allele.md): A repeat allele had carriers and the frequency 0
- [count-31-many-mates-of-other-people](count-31-many-mates-of-other-people.md): Over 256 mates made a region inconclusive, whoever carries them
- [count-32-block-inside-a-line-without-alt](count-32-block-inside-a-line-without-alt.md): A gVCF gave a `missing_sample_count` of 4294967295
- [count-33-row-that-starts-before-its-region](count-33-row-that-starts-before-its-region.md): A row that starts before its region counts uncalled people as reference
- [count-34-line-without-alt-across-a-hot-block](count-34-line-without-alt-across-a-hot-block.md): A row's frequency changes once its hot block is built
- [count-35-mitochondrial-gvcf](count-35-mitochondrial-gvcf.md): A gVCF of only chrM made its person missing on the nuclear contigs
- [count-36-uncalled-line-beside-a-carrier](count-36-uncalled-line-beside-a-carrier.md): Uncalled people were reference as soon as somebody carried the variant
- [count-37-deletion-that-starts-before-a-target](count-37-deletion-that-starts-before-a-target.md): The row of a deletion that starts before a target counted uncalled people as reference
- [count-38-missing-call-of-a-withdrawn-person](count-38-missing-call-of-a-withdrawn-person.md): A withdrawn person's missing call changes the other people's counts
- [count-39-uncalled-line-over-a-reference-call](count-39-uncalled-line-over-a-reference-call.md): An uncalled line overrides the same person's reference call
- [count-42-false-gaps-of-a-large-old-summary](count-42-false-gaps-of-a-large-old-summary.md): A large summary of 0.2 got false gaps
- [count-45-renaming-after-an-old-summary](count-45-renaming-after-an-old-summary.md): A withdrawn person returned under a new prefix in the first update after 0.2
- [count-46-renamed-column](count-46-renamed-column.md): A withdrawn person returned after their column of a summarized cohort was renamed
- [count-47-deleted-newest-version](count-47-deleted-newest-version.md): An update lost the withdrawals of a deleted version
- [count-48-removed-sites-only-person](count-48-removed-sites-only-person.md): The withdrawal of a removed sites-only person was refused without a remedy
- [feature-pairs-differences](feature-pairs-differences.md): The differences of `feature_pairs` on further seeds
- [files-101-arrays-as-sequenced](files-101-arrays-as-sequenced.md): Arrays and filtered releases registered as sequenced
- [files-102-partial-deletion-calls](files-102-partial-deletion-calls.md): A deletion was absent although a carrier's call showed it
- [files-103-structural-witness](files-103-structural-witness.md): Structural variants were absent without a witness
- [files-104-other-quality-keys](files-104-other-quality-keys.md): Qualities under other keys were ignored, and an unsplit AD was misread
- [files-105-targets-of-another-assembly](files-105-targets-of-another-assembly.md): Targets of another assembly were accepted
- [files-106-forgotten-changes](files-106-forgotten-changes.md): A changed file or sheet answered again
- [files-107-edited-sheet-on-x-and-y](files-107-edited-sheet-on-x-and-y.md): With `sex_column`, an edited sheet made X and Y partial
- [files-108-sheets-parsed-again](files-108-sheets-parsed-again.md): Unchanged sheets were parsed again in each `cache_ttl_s`
- [files-109-people-in-two-datasets](files-109-people-in-two-datasets.md): One site's people counted twice
- [files-110-damaged-parts](files-110-damaged-parts.md): A damaged part became a valid summary
- [files-111-summary-differs-from-files](files-111-summary-differs-from-files.md): A summary differed from its files
- [files-112-automatic-read](files-112-automatic-read.md): The automatic read after an upgrade harmed or skipped datasets
- [files-113-dead-ends](files-113-dead-ends.md): Dead ends for stewards
- [files-114-valid-responses-refused](files-114-valid-responses-refused.md): Valid responses were refused, and uploads timed out on a slow link
- [files-115-dry-run-and-directories](files-115-dry-run-and-directories.md): A dry run read small files, and `summarize` did not sync new directories
- [files-116-stale-part](files-116-stale-part.md): A merge accepted a part that had read earlier content
- [files-117-pointer-set-back](files-117-pointer-set-back.md): An overlapping run set `latest` back
- [files-118-wrong-reference-without-alt](files-118-wrong-reference-without-alt.md): A line with a wrong REF and no ALT was a witness
- [files-119-genotype-without-alt](files-119-genotype-without-alt.md): `1/1` with the ALT `.` was a reference call
- [files-120-outdated-summary-was-up-to-date](files-120-outdated-summary-was-up-to-date.md): `summarize` called a summary up to date that the service took for outdated
- [files-121-check-ignored-the-sheet](files-121-check-ignored-the-sheet.md): `summarize --check` ignored `--samples`
- [files-122-second-writer-of-a-bucket](files-122-second-writer-of-a-bucket.md): A slow upload replaced another writer's version
- [files-123-aggregate-with-genotypes](files-123-aggregate-with-genotypes.md): A cohort with the `person` `aggregate` counted as one person
- [files-124-carriers-and-denied-files](files-124-carriers-and-denied-files.md): `fedvar carriers` took an accession of GRCh37 for GRCh38, and a 403 named no file
- [files-125-rounded-shard-shrank-a-gap](files-125-rounded-shard-shrank-a-gap.md): A gap began up to 512 bases too late beside a short shard
- [files-126-copy-numbers-without-a-genotype](files-126-copy-numbers-without-a-genotype.md): Copy numbers that do not decide a genotype were read as one
- [files-127-files-that-were-not-finished](files-127-files-that-were-not-finished.md): A combined gVCF and a forced merge were accepted
- [files-128-upgrade-missed-a-caller](files-128-upgrade-missed-a-caller.md): The upgrade missed PLINK and Strelka under another name, and an update missed the repeat rows
- [files-130-unknown-allele-shows-every-class](files-130-unknown-allele-shows-every-class.md): files-130: one `<LOH>` record made a read-depth caller cover every structural variant
- [files-131-mobile-element-caller](files-131-mobile-element-caller.md): files-131: a caller of mobile elements was a witness for inversions, breakends and lost transcripts
- [files-132-stray-records](files-132-stray-records.md): files-132: three stray records covered a chromosome whose file was missing
- [files-133-uncalled-contig-in-targets](files-133-uncalled-contig-in-targets.md): files-133: targets made 40 patients reference on a contig that their pipeline does not call
- [flaky-gap-of-an-open-epoch](flaky-gap-of-an-open-epoch.md): The test of a query without a copy depended on two races
- [flaky-late-plan-loses-a-complete-site](flaky-late-plan-loses-a-complete-site.md): A new plan just before the deadline lost a healthy site
- [flaky-outage-before-the-breaker-opens](flaky-outage-before-the-breaker-opens.md): A query with `timeout_s` gave a site up after 3.2 s of errors
- [flaky-stale-data-after-a-changed-sheet](flaky-stale-data-after-a-changed-sheet.md): A test of stale data confirmed its file too soon after a changed sheet
- [flaky-stale-data-at-another-reader](flaky-stale-data-at-another-reader.md): Data in memory did not answer during an outage
- [flaky-tests-of-0.4](flaky-tests-of-0.4.md): Tests that failed once in a few runs of CI
- [flaky-undone-pause](flaky-undone-pause.md): A pause that an older disk had undone made a healthy site incomplete
- [found-archiver-waits-for-hung-holder](found-archiver-waits-for-hung-holder.md): Segments were not archived while a holder's disk hung
- [found-audit-page-omits-records](found-audit-page-omits-records.md): An audit page lacked records and named no gap
- [found-beacon-allele-patterns](found-beacon-allele-patterns.md): Beacon's allele patterns gave `exists: false`
- [found-beacon-wildcard-with-wrong-reference](found-beacon-wildcard-with-wrong-reference.md): Beacon said false for a wrong REF with ALT `N`
- [found-biased-contig-sample](found-biased-contig-sample.md): A registration far below the limit of file contigs got 413
- [found-calls-of-the-other-type](found-calls-of-the-other-type.md): A call of the other small type had frequency 0
- [found-checkpoint-after-log-repair](found-checkpoint-after-log-repair.md): A repaired log had no checkpoint for a second
- [found-combined-end-counted-twice](found-combined-end-counted-twice.md): `combine` counted one call twice
- [found-combined-groups-export](found-combined-groups-export.md): A table export of `combine` lacked the combined groups
- [found-copy-number-conventions](found-copy-number-conventions.md): FORMAT/CN mixed two conventions in one record
- [found-coverage-and-names](found-coverage-and-names.md): Further wrong answers from coverage and sample names
- [found-damaged-compressed-list](found-damaged-compressed-list.md): A damaged compressed list was answered as if it were whole
- [found-damaged-row-batch](found-damaged-row-batch.md): A damaged row batch panicked in the merge
- [found-damaged-shared-chunk](found-damaged-shared-chunk.md): New queries shared a damaged chunk
- [found-earlier-equal-request](found-earlier-equal-request.md): An earlier registration cancelled a later one with the same body
- [found-earlier-inspection-reused](found-earlier-inspection-reused.md): A new registration kept the inspection of an earlier build
- [found-equal-first-registrations](found-equal-first-registrations.md): One of two equal first registrations got 409
- [found-events-on-full-disks](found-events-on-full-disks.md): Changes had no audit event while the disks were nearly full
- [found-examples-named-a-hidden-position](found-examples-named-a-hidden-position.md): The examples named the first record of a dataset with `max_detail: exists`
- [found-exported-records-as-a-list](found-exported-records-as-a-list.md): The exported records of a list were not a list
- [found-failed-sync](found-failed-sync.md): Writes after a failed sync were lost in a power loss
- [found-final-period](found-final-period.md): A variant with its sentence's period was "absent"
- [found-implied-lines-gave-absent](found-implied-lines-gave-absent.md): Implied lines made uncovered targets "absent"
- [found-invalid-line-transcript-lost](found-invalid-line-transcript-lost.md): The transcript of an invalid line was lost
- [found-invalid-row-assembly-lost](found-invalid-row-assembly-lost.md): The assembly cell of an invalid row was lost
- [found-invalid-row-refuses-list](found-invalid-row-refuses-list.md): One invalid row refused a list
- [found-irregular-list-rows](found-irregular-list-rows.md): Irregular rows, build cells and missing calls in lists
- [found-junction-closes-gap](found-junction-closes-gap.md): One breakend closed the gap of a missing shard
- [found-junction-search-read-the-contig](found-junction-search-read-the-contig.md): A region query read half of its file to look for junctions
- [found-keyspaces-sync](found-keyspaces-sync.md): The names of the ledger's tables were not synced
- [found-latest-names-older-version](found-latest-names-older-version.md): `--check` passed while `latest` named an older version
- [found-list-on-hg19-chrm](found-list-on-hg19-chrm.md): An hg19 VCF was answered on the other mitochondrial sequence
- [found-list-text-dropped](found-list-text-dropped.md): Text that lists dropped
- [found-maf-indel-as-other-variant](found-maf-indel-as-other-variant.md): A MAF indel was answered as its rsID's SNV
- [found-majority-gaps](found-majority-gaps.md): Rare structural variants had frequencies such as 0.5
- [found-marker-name-compared](found-marker-name-compared.md): A marker name invalidated explicit coordinates
- [found-move-on-same-server](found-move-on-same-server.md): The check of a move on one server exceeded the cap
- [found-non-voters-in-recovery](found-non-voters-in-recovery.md): Recovery commands mistook a non-voter or an empty coordinator for a voter
- [found-position-title-refused](found-position-title-refused.md): Ordinary words in a position's title refused a list
- [found-prefix-omits-gvcf](found-prefix-omits-gvcf.md): `--prefix` omitted `.gvcf.gz` files
- [found-python-fork](found-python-fork.md): Forked Python processes got each other's answers
- [found-query-of-removed-user](found-query-of-removed-user.md): The next holder of a user's name could read a query of the former holder
- [found-quota-count-jumps](found-quota-count-jumps.md): The quota's byte count rose without a write
- [found-quota-of-zero](found-quota-of-zero.md): Full disks were reported as the user's quota
- [found-readiness-after-damage](found-readiness-after-damage.md): `/readyz` stayed 200 after a copy was damaged
- [found-recent-queries](found-recent-queries.md): Recent showed another query's "Absent"
- [found-renamed-ungenotyped-person](found-renamed-ungenotyped-person.md): A withdrawn person's sites-only file returned under another name
- [found-replaced-file-returns](found-replaced-file-returns.md): A replaced segment file came back or stayed
- [found-replace-after-removal](found-replace-after-removal.md): `replace` after a removal left two voters
- [found-restored-group-by](found-restored-group-by.md): `group_by` was partial after a restore
- [found-restored-other-summary](found-restored-other-summary.md): A restored dataset accepted the summary of another dataset
- [found-restore-erased-site](found-restore-erased-site.md): A restored site stayed erased
- [found-second-pass-drops-rows](found-second-pass-drops-rows.md): A second pass dropped the rows that start before the region
- [found-segment-calls-position](found-segment-calls-position.md): A copy-number segment made the position of an uncalled SNV "absent"
- [found-sheet-names-without-zeros](found-sheet-names-without-zeros.md): A sheet's names had lost their leading zeros
- [found-short-symbolic-calls](found-short-symbolic-calls.md): Symbolic calls of under 50 bases, and of unknown types, were related to nothing
- [found-short-withdrawal-row](found-short-withdrawal-row.md): A short row or another title lost a withdrawal
- [found-site-absent-beside-invalid-entry](found-site-absent-beside-invalid-entry.md): A site was absent for a list with an invalid entry
- [found-stale-clock-sample](found-stale-clock-sample.md): Two clocks that were wrong one after the other moved the cluster's time
- [found-structural-end-in-lists](found-structural-end-in-lists.md): A list lost the END of a symbolic allele
- [found-summary-group](found-summary-group.md): A summary had its file's mode and the steward's group
- [found-summary-state-without-links](found-summary-state-without-links.md): `summarize` could not update a summary without links
- [found-superseded-registration](found-superseded-registration.md): `dataset add` succeeded although its registration was cancelled
- [found-symbolic-allele-under-max-length](found-symbolic-allele-under-max-length.md): `max_length: 10` counted an insertion of 300 bases
- [found-two-state-machines](found-two-state-machines.md): A reopened replica had two state machines
- [found-uncalled-structural-variant](found-uncalled-structural-variant.md): A structural variant that a file lists without a GT was "absent"
- [found-uncounted-frequency-in-json](found-uncounted-frequency-in-json.md): An uncounted hit had a frequency of 0 in JSON and TSV
- [found-unmoved-records-of-x](found-unmoved-records-of-x.md): A panel lost its targets on X
- [found-unsynced-directory](found-unsynced-directory.md): A power loss undid a backup
- [found-upgrade-drops-indel-coverage](found-upgrade-drops-indel-coverage.md): An upgrade changed an indel's frequency from 0.25 to 1
- [found-waiting-round-delay](found-waiting-round-delay.md): A waiting query idled after its sites had returned
- [found-withdrawal-in-words-or-duplicate](found-withdrawal-in-words-or-duplicate.md): A duplicate row or a phrase lost a withdrawal
- [found-withdrawal-refused](found-withdrawal-refused.md): A withdrawal from a sparse dataset was refused
- [found-withdrawal-typed-as-one](found-withdrawal-typed-as-one.md): The sheet row `P2 1,,` lost its withdrawal
- [found-withdrawn-reference-call](found-withdrawn-reference-call.md): A withdrawn person's `0/0` gave a stray indel the frequency 1
- [found-wrong-end-absent](found-wrong-end-absent.md): A misread end made a carried deletion absent
- [found-zero-depth-beside-copy-number](found-zero-depth-beside-copy-number.md): `0/0` with DP 0 was a call on a record with CN
- [fuzz-1-bases-that-a-filter-does-not-read](fuzz-1-bases-that-a-filter-does-not-read.md): Two variants lay outside the bases that their filter reads
- [guard-1-permit-freed-early](guard-1-permit-freed-early.md): A permit was freed while the site could still be working
- [guard-2-replaced-connection-and-lower-duration](guard-2-replaced-connection-and-lower-duration.md): The cap after a replaced connection or a lower read duration
- [guard-3-related-variants](guard-3-related-variants.md): A dataset that allows only `exists` disclosed counts
- [guard-4-revoked-token-finishes-request](guard-4-revoked-token-finishes-request.md): A revoked token finished its request
- [guard-5-incomplete-erasure](guard-5-incomplete-erasure.md): An erasure missed some results
- [guard-6-missing-audit-records](guard-6-missing-audit-records.md): The audit log lacked reads and changes
- [guard-7-names-in-backups](guard-7-names-in-backups.md): Sample names could be guessed from a backup
- [guard-8-credentials](guard-8-credentials.md): Withdrawn or misdirected credentials
- [guard-9-stored-token-without-quorum](guard-9-stored-token-without-quorum.md): Stored tokens were checked against a stale catalog
- [guard-10-weak-etag](guard-10-weak-etag.md): A dataset registered right after indexing was unreadable at Apache
- [guard-11-reload-discards-secrets](guard-11-reload-discards-secrets.md): A failed load discarded working secrets
- [guard-12-site-health](guard-12-site-health.md): The status and `site check` were wrong
- [guard-13-drains-and-sigterm](guard-13-drains-and-sigterm.md): Drains did not follow the process, and SIGTERM cut work short
- [guard-14-byte-limits-and-purge](guard-14-byte-limits-and-purge.md): Byte limits were reset, exceeded and overcharged, and a purge was skipped
- [guard-15-hung-site-and-large-prefix](guard-15-hung-site-and-large-prefix.md): A hung site could not be moved, and a large prefix could not be registered
- [guard-15-repeated-removal](guard-15-repeated-removal.md): A repeated removal of a coordinator failed
- [guard-16-listing-and-refused-response](guard-16-listing-and-refused-response.md): A listing omitted queries, and a stored query got 429
- [guard-16-released-query-of-another-user](guard-16-released-query-of-another-user.md): Another user's released query gave 410, not 404
- [guard-17-two-holes](guard-17-two-holes.md): Two stated holes in the cap
- [guard-22-gap-of-a-recovery](guard-22-gap-of-a-recovery.md): The gap of a recovery started too late
- [guard-23-byte-rate-of-one-query](guard-23-byte-rate-of-one-query.md): One query got 65% of a site's byte rate
- [guard-24-share-of-a-finished-reader](guard-24-share-of-a-finished-reader.md): A reader that had finished kept its share of a byte rate
- [guard-25-settling-after-a-check](guard-25-settling-after-a-check.md): The check of a move freed its reservation too early
- [guard-26-paused-sole-worker-drained](guard-26-paused-sole-worker-drained.md): The sole worker could be drained while it was paused
- [guard-27-site-check-without-indexes](guard-27-site-check-without-indexes.md): A move and `site check` passed without indexes or summaries
- [guard-28-removal-fails-after-its-commit](guard-28-removal-fails-after-its-commit.md): `dataset remove` and `site remove` failed with 404 after their own removal
- [guard-29-audit-order-after-recovery](guard-29-audit-order-after-recovery.md): Audit pages were not newest first after a recovery
- [guard-32-order-at-a-lagging-coordinator](guard-32-order-at-a-lagging-coordinator.md): A query at a lagging coordinator is listed behind older ones
- [input-1-text-after-protein-change](input-1-text-after-protein-change.md): Text after a protein change was dropped
- [input-2-transcript-column](input-2-transcript-column.md): A transcript column or a second variant was ignored
- [input-3-bed-names-like-assemblies](input-3-bed-names-like-assemblies.md): A BED name counted as a stated assembly
- [input-3-stated-assembly](input-3-stated-assembly.md): Lists that state GRCh37 were answered on GRCh38
- [input-4-coordinate-base](input-4-coordinate-base.md): 0-based lists, grouped digits in BED, and rows that start with `##`
- [input-5-lifting](input-5-lifting.md): Variants were lifted or resolved to another allele
- [input-6-records-list-export](input-6-records-list-export.md): The export of `records` for a variant list mixed two tables
- [input-7-local-list-parsing](input-7-local-list-parsing.md): Clients sent patients' columns
- [input-7-names-in-targets](input-7-names-in-targets.md): Names in a contig column and in the search box
- [input-8-back-after-sign-out](input-8-back-after-sign-out.md): Back showed a signed-out user's page
- [input-9-pseudoautosomal-targets](input-9-pseudoautosomal-targets.md): Two pseudoautosomal targets were resolved wrongly
- [input-10-partly-lifted-transcript](input-10-partly-lifted-transcript.md): A partly lifted transcript was mapped as if it were whole
- [input-10-people-values-unchecked](input-10-people-values-unchecked.md): A misspelled value of `people` beside a lifted or silent dataset
- [input-10-unknown-bases-and-repeated-filter](input-10-unknown-bases-and-repeated-filter.md): Unknown inserted bases, and a repeated `--filter` field
- [input-10-unknown-people-value](input-10-unknown-people-value.md): A misspelled value of `people` was ignored
- [input-11-split-lists](input-11-split-lists.md): A split list had another answer than one query
- [input-12-stalled-downloads](input-12-stalled-downloads.md): Clients hung on a stalled response, or gave up on a slow one
- [input-13-python-plain-http](input-13-python-plain-http.md): Python sent its token over plain HTTP to any host
- [input-14-linked-and-pasted-lists](input-14-linked-and-pasted-lists.md): The page named wrong rows, and showed one list above another's answer
- [input-14-page-answers](input-14-page-answers.md): The page had two counts of covered people, and showed an old answer as new
- [input-15-config-file](input-15-config-file.md): `--config` sent its token as a variant, or was ignored
- [input-16-small-client-faults](input-16-small-client-faults.md): Small faults of the command line, the page and Beacon
- [input-17-hg19-mitochondrial-targets](input-17-hg19-mitochondrial-targets.md): Positions of hg19's chrM were read as the rCRS
- [input-18-contradicting-cells](input-18-contradicting-cells.md): A list's cell or line that contradicts a variant
- [input-19-call-matched-by-several-entries](input-19-call-matched-by-several-entries.md): `combine` counted one call for each entry that matched it
- [input-19-stated-end](input-19-stated-end.md): The end of a symbolic allele was not compared, and was lost in the echo
- [input-20-unlisted-hit](input-20-unlisted-hit.md): The page listed no variant for an uncounted hit
- [input-21-indel-near-its-lifted-position](input-21-indel-near-its-lifted-position.md): An indel near its GRCh37 position is refused
- [input-22-headings-taken-for-rows](input-22-headings-taken-for-rows.md): A heading or a footer with an assembly was ignored
- [input-23-second-coordinates](input-23-second-coordinates.md): Another contig or another variant in a second cell was ignored
- [input-24-end-on-another-assembly](input-24-end-on-another-assembly.md): The first readable end was used
- [input-25-beacon-wildcard-reference](input-25-beacon-wildcard-reference.md): Beacon denied a variant with a wrong REF of several bases
- [input-26-maf-transcripts](input-26-maf-transcripts.md): Rows of a MAF file were invalid
- [input-27-lengths-read-as-one-number](input-27-lengths-read-as-one-number.md): Two values of SVLEN were read as one number
- [input-28-sparse-notation-ignored](input-28-sparse-notation-ignored.md): A row was answered for its rsID although its change was another variant
- [input-29-lengths-in-a-column](input-29-lengths-in-a-column.md): Two lengths in a column were read as one number
- [input-30-private-text-in-other-notations](input-30-private-text-in-other-notations.md): Private text was sent as another notation
- [input-31-ordinary-columns-refused](input-31-ordinary-columns-refused.md): Lead SNPs, legacy names and ClinVar's copy number rows refused a list
- [input-32-long-entries-exceed-the-body](input-32-long-entries-exceed-the-body.md): A list with long entries exceeded the request body
- [input-33-comma-in-a-value-of-people](input-33-comma-in-a-value-of-people.md): A value of `people` was split at its comma
- [input-34-own-export-refused](input-34-own-export-refused.md): A VCF export was refused as a list
- [input-35-notes-in-a-manifest](input-35-notes-in-a-manifest.md): A manifest with remarks is refused
- [input-40-withdrawal-refused-for-a-summary](input-40-withdrawal-refused-for-a-summary.md): A summary refused some withdrawals that erase a column
- [input-41-empty-targets-blocked-a-withdrawal](input-41-empty-targets-blocked-a-withdrawal.md): Targets without a covered line blocked a withdrawal
- [input-45-splice-acceptor-read-as-coordinates](input-45-splice-acceptor-read-as-coordinates.md): A splice acceptor change was read as coordinates
- [input-46-legacy-intronic-names](input-46-legacy-intronic-names.md): A legacy intronic name was read as coordinates, or dropped
- [input-47-redacted-assembly-statement](input-47-redacted-assembly-statement.md): Redaction exposed a second assembly statement
- [ledger-101-damaged-state-beside-an-older-disk](ledger-101-damaged-state-beside-an-older-disk.md): A damaged state beside an older or empty disk lost a write, or stopped the cluster
- [ledger-102-damaged-write-ahead-log](ledger-102-damaged-write-ahead-log.md): Damage to every copy of the write-ahead log lost a query silently
- [ledger-103-earlier-release-sets-stores-aside](ledger-103-earlier-release-sets-stores-aside.md): Release 0.3 set the stores of 0.4 aside, and accepted its backups
- [ledger-104-erasure-leaves-data](ledger-104-erasure-leaves-data.md): An erasure was reported as done while the site's data was on the disks
- [ledger-105-unreadable-write-ahead-log](ledger-105-unreadable-write-ahead-log.md): One unreadable file of the write-ahead log stopped the cluster
- [ledger-106-panics](ledger-106-panics.md): Panics had no policy
- [ledger-107-second-declare-lost](ledger-107-second-declare-lost.md): Two voters were declared lost, and the cluster did not serve
- [ledger-108-second-cluster-and-non-voter](ledger-108-second-cluster-and-non-voter.md): A second cluster at outdated peers, and a forced non-voter
- [ledger-109-needless-refusals](ledger-109-needless-refusals.md): Four refusals although no write was missing
- [ledger-110-registration-fills-every-disk](ledger-110-registration-fills-every-disk.md): A registration that did not fit on the disks stopped all queries
- [ledger-111-checkpoint-fills-every-disk](ledger-111-checkpoint-fills-every-disk.md): A checkpoint filled a disk that had less room than the state
- [ledger-112-two-replacements](ledger-112-two-replacements.md): Two replacements allowed a second cluster beside a working first one
- [ledger-113-upgrade-without-a-purge](ledger-113-upgrade-without-a-purge.md): The upgrade left the positions of a replaced dataset in the ledger's files
- [ledger-114-own-clock-while-catching-up](ledger-114-own-clock-while-catching-up.md): One wrong clock set the time of a coordinator that caught up
- [ledger-115-older-disk-beside-a-lost-one](ledger-115-older-disk-beside-a-lost-one.md): An older disk beside a lost one gave 404, although the survivors could have known
- [ledger-116-damage-during-the-creation](ledger-116-damage-during-the-creation.md): Damage to the creator's log stopped a cluster that had never run
- [ledger-117-evidence-of-an-older-disk](ledger-117-evidence-of-an-older-disk.md): A lost disk beside an older copy still gave 404
- [ledger-118-refusal-without-a-cause](ledger-118-refusal-without-a-cause.md): Two of three coordinators gave 503 without its cause
- [ledger-119-read-in-a-past-audit-period](ledger-119-read-in-a-past-audit-period.md): A waiting query read a site, and was in none of its audit periods
- [limits-101-unreserved-plans](limits-101-unreserved-plans.md): limits-101 and limits-102: plans without a reservation exhausted a coordinator's memory
- [limits-103-permits-of-dead-workers](limits-103-permits-of-dead-workers.md): limits-103: the last permits went to dead workers
- [limits-104-saturated-site](limits-104-saturated-site.md): A saturated site gave partial answers instead of busy responses
- [limits-105-budget-charged-twice](limits-105-budget-charged-twice.md): limits-105: a change of the catalog charged a submission twice
- [limits-106-unexplained-waits](limits-106-unexplained-waits.md): Four waits that the measurements of 0.4 did not explain
- [limits-107-slow-at-a-low-median](limits-107-slow-at-a-low-median.md): The status called a site slow at a median of 37 ms, and healthy at 8 s
- [limits-108-move-without-a-reader](limits-108-move-without-a-reader.md): A hung site with a cap of 1 could not be moved for 51 s
- [limits-108-unused-byte-rate](limits-108-unused-byte-rate.md): A site sent only 68 to 84% of its byte rate beside small queries
- [limits-109-progress-without-an-ended-task](limits-109-progress-without-an-ended-task.md): limits-109: the service's own load still made a healthy site incomplete
- [limits-110-worker-memory-under-annotations](limits-110-worker-memory-under-annotations.md): limits-110: many annotations took a worker past its sizing
- [limits-111-budgets-of-waiting-queries-and-watches](limits-111-budgets-of-waiting-queries-and-watches.md): limits-111: waiting queries and watches passed the hourly budgets
- [limits-112-replacement-in-an-extended-timeout](limits-112-replacement-in-an-extended-timeout.md): limits-112: two registrations in an overload made a healthy site incomplete
- [limits-113-backlog-of-decoding](limits-113-backlog-of-decoding.md): Admission does not see a backlog in a worker's decoding threads (open)
- [loss-1-append-after-rewrite](loss-1-append-after-rewrite.md): An append after a rewrite damaged every copy of a segment
- [loss-2-read-errors](loss-2-read-errors.md): Read errors deleted intact results, and other errors went unnoticed
- [loss-3-large-backup](loss-3-large-backup.md): A large backup could not be restored
- [loss-4-truncated-downloads](loss-4-truncated-downloads.md): A truncated download looked whole
- [loss-5-earlier-registration-wins](loss-5-earlier-registration-wins.md): A slow registration undid a later request
- [loss-6-sole-voter](loss-6-sole-voter.md): A former sole voter served alone from an older disk
- [loss-7-removal](loss-7-removal.md): A removal dropped the only copies
- [loss-8-import](loss-8-import.md): Replacements during the import from 0.1 lost results
- [loss-9-unfinished-restore](loss-9-unfinished-restore.md): An unfinished restore looked finished
- [loss-10-retention-during-outage](loss-10-retention-during-outage.md): An outage expired results
- [loss-11-prune-by-name](loss-11-prune-by-name.md): `--prune` matched versions by name
- [loss-12-stale-key-lookup](loss-12-stale-key-lookup.md): A repeated idempotency key gave a stale state
- [loss-13-event-after-crash](loss-13-event-after-crash.md): A crash lost the audit event of a change
- [loss-14-second-cluster](loss-14-second-cluster.md): Emptied first peers created a second cluster
- [loss-15-erased-list](loss-15-erased-list.md): A damaged list of erased ranges lost intact frames
- [loss-16-forgotten-key](loss-16-forgotten-key.md): A used idempotency key started a second query after its index was lost
- [loss-17-extra-copies](loss-17-extra-copies.md): A current sole survivor lacked results
- [loss-18-resumption-with-tls](loss-18-resumption-with-tls.md): Resuming a local cluster with `--tls` undid changes of the catalog
- [outage-1-crash-loops](outage-1-crash-loops.md): A job that crashed its coordinator was taken over without limit
- [outage-2-entries-times-groups](outage-2-entries-times-groups.md): Entries times groups had no limit
- [outage-3-unstorable-outcome](outage-3-unstorable-outcome.md): A query whose outcome could not be stored never ended
- [outage-4-unreachable-leader](outage-4-unreachable-leader.md): A leader that nobody could call stayed the leader
- [outage-5-early-rows-at-the-deadline](outage-5-early-rows-at-the-deadline.md): One hung site made every site incomplete
- [outage-6-list-upload-memory](outage-6-list-upload-memory.md): A list upload of 3 kB exhausted a coordinator's memory
- [outage-6-repeated-entries](outage-6-repeated-entries.md): A list that repeated one entry exhausted a coordinator's memory
- [outage-7-large-entry](outage-7-large-entry.md): One large list stopped all writes on slow links
- [outage-8-replacement](outage-8-replacement.md): A failed disk or a flipped bit blocked a replacement
- [outage-9-slow-result-disks](outage-9-slow-result-disks.md): Queries never ended on hung or slow result disks
- [outage-10-planning-before-admission](outage-10-planning-before-admission.md): One user's lists stalled a coordinator before admission
- [outage-11-extreme-records](outage-11-extreme-records.md): One record exhausted the workers, failed every site's rows, or used up the timeout
- [outage-12-file-contigs](outage-12-file-contigs.md): Files with thousands of contigs exhausted the nodes' memory
- [outage-13-bytes-of-one-user](outage-13-bytes-of-one-user.md): One researcher could fill the disks or take the whole quota
- [outage-14-body-budgets](outage-14-body-budgets.md): One client could take all upload memory or all connections
- [outage-15-snapshot-space](outage-15-snapshot-space.md): A coordinator with little free space never rejoined
- [outage-16-spare-permit](outage-16-spare-permit.md): A small cap had no permit for a new reader
- [outage-17-rows-of-a-crashed-executor](outage-17-rows-of-a-crashed-executor.md): The rows of a crashed coordinator stayed in their owner's quota
- [outage-18-reads-below-long-deletions](outage-18-reads-below-long-deletions.md): Long deletions made a query read gVCFs many times
- [outage-19-sites-given-up-early](outage-19-sites-given-up-early.md): A slow site and a cached list were given up early
- [outage-20-lost-permits-and-blocked-reads](outage-20-lost-permits-and-blocked-reads.md): One bad file used up a site's permits, and hung sites blocked healthy ones
- [outage-21-damaged-majority](outage-21-damaged-majority.md): A majority that was damaged in different blocks gave 503
- [outage-22-partial-answers-in-a-surge](outage-22-partial-answers-in-a-surge.md): Admitted queries were partial in a surge
- [outage-30-unreadable-ledger-sector](outage-30-unreadable-ledger-sector.md): An unreadable sector in the ledger was never repaired
- [outage-31-one-hung-file](outage-31-one-hung-file.md): One hung file made a site's other files unreadable
- [outage-32-healthy-file-beside-hung-files](outage-32-healthy-file-beside-hung-files.md): Hung files delay a healthy file of their site
- [outage-33-error-of-a-recovered-site](outage-33-error-of-a-recovered-site.md): A recovered site stayed "failing" until its next read
- [outage-34-site-that-answers-only-the-probe](outage-34-site-that-answers-only-the-probe.md): A site whose files all hung was not given up if it answered the probe
- [outage-35-rows-of-an-all-sites-file](outage-35-rows-of-an-all-sites-file.md): The rows of an all-sites VCF took several times the memory
- [outage-36-unbounded-breakend-links](outage-36-unbounded-breakend-links.md): A summary with a million unpaired breakends could not be registered
- [outage-40-refined-strata-are-slow](outage-40-refined-strata-are-slow.md): One truncated genome slowed the queries of a summary of 0.2
- [outage-41-read-errors-set-stores-aside](outage-41-read-errors-set-stores-aside.md): Read errors on the journals set intact stores aside for good
- [outage-42-move-without-readers](outage-42-move-without-readers.md): A move right after another got an undocumented 503
- [outage-43-late-recovery-after-hung-files](outage-43-late-recovery-after-hung-files.md): A site whose files had all hung stayed incomplete long after its recovery
- [outage-44-first-query-of-slow-old-shards](outage-44-first-query-of-slow-old-shards.md): The first query without a hit on slow shards of 0.2 is inconclusive
- [outage-45-move-without-a-reader](outage-45-move-without-a-reader.md): A hung site with a cap of 1 could not be moved for a minute
- [outage-46-pause-counts-towards-the-timeout](outage-46-pause-counts-towards-the-timeout.md): A paused coordinator ends its query as partial at healthy sites
- [outage-47-damaged-state-after-a-snapshot](outage-47-damaged-state-after-a-snapshot.md): A state that was damaged just after a snapshot gave 503 beside a lost disk
- [privacy-101-positions-in-catalog](privacy-101-positions-in-catalog.md): The catalog held the positions of each patient's variants
- [privacy-102-withdrawals-that-did-not-hold](privacy-102-withdrawals-that-did-not-hold.md): A withdrawal did not hold in five ways
- [privacy-103-group-of-one-covered-person](privacy-103-group-of-one-covered-person.md): A group's counts were one person's genotypes
- [privacy-104-user-with-only-watches](privacy-104-user-with-only-watches.md): privacy-104: a user who had only watches could not be removed
- [privacy-106-answer-after-loss-of-access](privacy-106-answer-after-loss-of-access.md): privacy-106: an answer reached a user who had lost access while it waited
- [privacy-107-paths-in-status](privacy-107-paths-in-status.md): Monitors read patients' file paths in the status
- [privacy-108-pruning-and-carriers](privacy-108-pruning-and-carriers.md): A withdrawn person stayed in a pruned summary and in `fedvar carriers`
- [privacy-108-reasons-of-withdrawn-records](privacy-108-reasons-of-withdrawn-records.md): `verdict_reasons` showed the records of a withdrawn person
- [privacy-109-page-sign-out](privacy-109-page-sign-out.md): After a sign-out, the provider signed the next person in as the first
- [privacy-110-denials-kept-stale-answers](privacy-110-denials-kept-stale-answers.md): Stale answers went on after a member denied access
- [privacy-111-foreign-tokens](privacy-111-foreign-tokens.md): Another network's token could list records, and a logout token was a bearer token
- [privacy-112-low-disk-rejects-withdrawal](privacy-112-low-disk-rejects-withdrawal.md): One coordinator with a low disk rejected a withdrawal
- [privacy-113-withdrawn-name-in-another-dataset](privacy-113-withdrawn-name-in-another-dataset.md): A withdrawn person was accepted in another dataset of the site
- [privacy-114-owners-in-a-summary](privacy-114-owners-in-a-summary.md): The withdrawn owner of a sites-only file came back in a summary
- [privacy-115-zero-for-withheld-calls](privacy-115-zero-for-withheld-calls.md): A group with a withheld carrier showed 0 carriers
- [privacy-116-withdrawal-of-a-shared-name](privacy-116-withdrawal-of-a-shared-name.md): A withdrawal left the person counted in another dataset of the site
- [privacy-117-long-query-kept-a-lost-group](privacy-117-long-query-kept-a-lost-group.md): A query with a long timeout kept a group that its user had lost
- [privacy-118-only-file-of-its-kind](privacy-118-only-file-of-its-kind.md): A group's only gVCF showed its person's variants
- [privacy-119-private-variants-of-a-withdrawn-person](privacy-119-private-variants-of-a-withdrawn-person.md): The lines of a joint file show a withdrawn person's private variants (open)
- [privacy-120-replaced-key-without-an-id](privacy-120-replaced-key-without-an-id.md): A provider's replaced key was loaded only after five minutes
- [simulation-empty-majority](simulation-empty-majority.md): The simulation required recovery with two empty voters
- [targets-101-unknown-effect-absent](targets-101-unknown-effect-absent.md): A protein target was "absent" beside a variant whose effect is unknown
- [targets-102-coding-bases-left-out](targets-102-coding-bases-left-out.md): Coding bases were left out of `lof`
- [targets-103-long-protein-deletion](targets-103-long-protein-deletion.md): A long protein deletion was "absent" in files that cannot show it
- [targets-104-missing-values-and-obsolete-terms](targets-104-missing-values-and-obsolete-terms.md): A carrier with an obsolete term, or with `NA` in the sheet, was "absent"
- [targets-105-hg19-chrm-read-as-rcrs](targets-105-hg19-chrm-read-as-rcrs.md): chrM was read on the rCRS although the request said hg19
- [targets-106-shifted-pattern](targets-106-shifted-pattern.md): A pattern missed an indel that is spelled further right in its repeat
- [targets-107-older-transcript-version](targets-107-older-transcript-version.md): A row that contradicts its own `c.` change was answered
- [targets-108-protein-change-misparsed](targets-108-protein-change-misparsed.md): A part of a protein change was dropped, and `p.Ter66dup` panicked
- [targets-109-mnv-unchanged-bases](targets-109-mnv-unchanged-bases.md): An MNV counted for the bases that it leaves unchanged
- [targets-110-wrong-consequences](targets-110-wrong-consequences.md): Four wrong consequences
- [targets-111-mitochondrial-targets-refused](targets-111-mitochondrial-targets-refused.md): Valid mitochondrial targets were refused with a wrong cause
- [targets-112-hidden-and-mistyped-values](targets-112-hidden-and-mistyped-values.md): Hidden values looked like a typing error, and a real one was not refused
- [targets-113-assembly-id-names-no-build](targets-113-assembly-id-names-no-build.md): An assembly ID such as `GRCh38p14` turned the human rules off
- [targets-114-minus-before-alt](targets-114-minus-before-alt.md): `A:-ATC` was answered as an insertion
- [targets-115-beacon-sequence-not-lifted](targets-115-beacon-sequence-not-lifted.md): Three forms of a Beacon sequence query skipped the lifted datasets
- [targets-116-bracket-without-anchor](targets-116-bracket-without-anchor.md): A Beacon bracket with a deletion's exact bounds missed it
- [targets-117-lifted-pseudoautosomal-variant](targets-117-lifted-pseudoautosomal-variant.md): A variant that lifts into a pseudoautosomal region of Y was "absent"
- [targets-118-one-call-for-two-loci](targets-118-one-call-for-two-loci.md): One call of a lifted dataset counted for two loci
- [targets-119-frameshift-named-start-lost](targets-119-frameshift-named-start-lost.md): A frameshift just after an intact start codon was `start_lost`
- [targets-120-residue-of-shifted-deletion](targets-120-residue-of-shifted-deletion.md): A residue was "absent" beside a deletion that is named by it
- [targets-121-frameshift-beyond-a-deletion](targets-121-frameshift-beyond-a-deletion.md): A frameshift was "absent" if its caller wrote a long in-frame deletion and an insertion
- [targets-122-uncalled-segments](targets-122-uncalled-segments.md): A deletion in segments without any call was "absent" under a size filter
- [targets-123-gene-only-on-y](targets-123-gene-only-on-y.md): A region ignored a pseudoautosomal gene that is annotated only on Y
- [targets-124-translocation-in-an-intron](targets-124-translocation-in-an-intron.md): `lof` was "absent" beside a translocation that cuts the gene
- [targets-125-splice-region-with-feature](targets-125-splice-region-with-feature.md): A splice region variant was "absent" with `feature`
- [targets-126-value-in-another-letter-case](targets-126-value-in-another-letter-case.md): `status=affected` was "absent" beside a carrier with `Affected`
- [targets-127-protein-change-of-a-long-run](targets-127-protein-change-of-a-long-run.md): A delins in over eight records was "absent" under its protein name
- [targets-128-exon-named-by-its-coding-bases](targets-128-exon-named-by-its-coding-bases.md): `c.151_300del` was "absent" beside a deletion of that exon
- [targets-129-insertion-at-the-edge-of-a-flank](targets-129-insertion-at-the-edge-of-a-flank.md): A symbolic insertion just after a transcript was "absent" under its flank's term
- [watches-101-uncounted-hits](watches-101-uncounted-hits.md): watches-101: no event for a hit without a count, or for a possible hit
- [watches-102-first-answer](watches-102-first-answer.md): watches-102: a site's first answer never gave an event
- [watches-103-outdated-counts](watches-103-outdated-counts.md): watches-103: an outdated count hid a new carrier, or gave a false event
- [watches-104-stored-echo](watches-104-stored-echo.md): watches-104: a watch stored the echo, which is another request
- [watches-105-failure-classes](watches-105-failure-classes.md): watches-105: one broken dataset counted as its site's outage
- [watches-106-list-evaluations](watches-106-list-evaluations.md): watches-106 and privacy-105: a watched list was asked again for each dataset or entry
- [watches-107-falling-catalog-version](watches-107-falling-catalog-version.md): watches-107: a waiting query showed a new dataset, and ended "absent" without it
- [watches-108-lost-parts](watches-108-lost-parts.md): watches-108: a waiting query lost what a site had answered
- [watches-109-event-ids](watches-109-event-ids.md): watches-109: after a restore, new events took the IDs of delivered ones
- [watches-110-slow-site-stops-watch](watches-110-slow-site-stops-watch.md): watches-110: one site's byte rate stopped a watch at every site
- [watches-111-waiting-query-too-large](watches-111-waiting-query-too-large.md): watches-111: a waiting query failed against 600 s when its site resumed
- [watches-112-withdrawal-hides-a-rise](watches-112-withdrawal-hides-a-rise.md): watches-112: a withdrawal hid a new carrier, in three more ways
- [watches-113-hidden-hit-returns](watches-113-hidden-hit-returns.md): watches-113: a withdrawal gave a false event for a hit without a count
- [watches-114-evaluation-never-ends](watches-114-evaluation-never-ends.md): watches-114: a watch timed out at every evaluation, and a waiting query in every round
- [watches-115-one-possible-hit-hides-another](watches-115-one-possible-hit-hides-another.md): watches-115: one possible hit hid another, and a hit hid withheld calls
- [watches-116-change-that-adds-nobody](watches-116-change-that-adds-nobody.md): watches-116: a watch could not tell new data from another new version
- [watches-117-long-evaluation-delays-others](watches-117-long-evaluation-delays-others.md): watches-117: one long evaluation delayed all of its owner's events
- [watches-118-false-error-after-a-withdrawal](watches-118-false-error-after-a-withdrawal.md): A withdrawal alone gives a watch a false error
- [watches-119-two-silent-misses](watches-119-two-silent-misses.md): A watch missed a withheld carrier, and one who replaced another after a removal
- [watches-120-stale-part](watches-120-stale-part.md): watches-120: a waiting query kept stale data after its site was paused
- [watches-121-unchecked-values](watches-121-unchecked-values.md): watches-121: a misspelled value gave no error if a site was down at the watch's creation
- [watches-122-background-result-overwritten](watches-122-background-result-overwritten.md): watches-122: the result of a long query was overwritten, which lost a later event
