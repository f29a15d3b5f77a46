# `--prefix` omitted `.gvcf.gz` files

Found by the tester of the operator's tools.

A prefix with `P0.vcf.gz` and DRAGEN's `P1.hard-filtered.gvcf.gz` registered one person, and the other's variant was "absent". The selection knew
three suffixes in lower case. It now has those of gVCF too, in any letter case. Refusing every other indexed object was rejected, because indexed BED
and GFF files often lie beside the data.

Cost: registering such a prefix again adds the omitted files.

Test: `prefix_selects_gvcf_files_and_any_letter_case`.
