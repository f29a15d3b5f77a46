# A repeat genotyper's file without a variant covered every SNV

**Found by** the tester of structural variants. It was a regression of absent-32, with an ExpansionHunter file whose lines all had the ALT `.`.

**Cause.** Those lines set no kind of record, and a file without a variant covers small variants.

**Fix.** They set `RecordKinds::REFERENCE_REPEAT`, which turns that default off.

**Cost.** One bit of `RecordKinds`. It is set when a file is read, so an existing summary keeps its coverage until then.

**Test.** `test_repeat_genotyper_with_only_reference_calls_covers_no_snv` in `test_structural_calls.py`.
