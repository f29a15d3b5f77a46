# The lines of a joint file show a withdrawn person's private variants (open)

**Found by** an independent tester of 0.5. After one withdrawal from a joint file, 12 of 12 private variants were the absent ones with a `called_sample_count` above 0. Every other absent variant had only unlisted people.
A summary with `--samples` answers the same. Where the others have `./.`, the verdict shows it too.

**Cause.** A joint caller writes a line because somebody has the variant. The others' calls on that line are their own data, and stay.

| Option | Why it lost |
| --- | --- |
| Drop a line whose only carriers are withdrawn | Where the others are uncalled, the answer becomes a wrong "absent". In an array, it would create the leak, since every other probe keeps its line. |
| Keep the line only if nobody is called | Missing people would count as reference. The rule case `withdrawn-people` also requires 3 called people and no unlisted one for this very variant. |
| Report the called people of a variant without a carrier as unlisted | It breaks that case too, and hides nothing: 100 of 100 lines of 1000 Genomes' `chr22.vcf.gz` have a missing call, which an unlisted variant lacks. |

**No fix keeps the answers exact.** Take a person whose call is missing on that line. With the line, the only right count has them as missing, and without the withdrawn person's variant there is no line, and they are unlisted.
So the two right answers differ, whatever the service does. Only the file's owner can decide to give up those calls.

**What it shows.** The variants of all withdrawn and removed people together, among the lines that the caller left without a carrier, and no genotype. A user who has the person's genome can learn that they were in the file.

**Remedy.** `bcftools view -s ^NAME -c 1 -a` writes the file without the person and their lines.

**Test.** `test_private_variant_of_a_withdrawn_person_looks_like_an_unlisted_one` is expected to fail.
