# A Beacon bracket with a deletion's exact bounds missed it

Found by an independent tester of 0.4. VRS and SPDI start a deletion at its first deleted base. The bracket was compared with VCF's POS, which is the anchor base before it, so `exists` was false.

The bracket now also takes the position before its start, unless its type is SNV, MNV or BND, or it has no type and can end at its start. Making the other start a possible match would have changed
the native `min_position` too, and answered 422 where the data decides. The price is that a bracket without a type also finds an MNV that starts one base before it.

Test: the brackets at 1201 in `test_beacon.py`.
