# A damaged compressed list was answered as if it were whole

The tester of the clients cut a BGZF list at a block's end, and every client answered the first rows without a warning. The page also
accepted a flipped bit and a cut header.

**Cause.** No client checked BGZF's last block, and fflate checks no gzip trailer.

**Fix.** A BGZF file must end with an empty block. The page compares each member's checksum and size. `DecompressionStream` checks
them, but reads only one member.

**Cost.** The page depends on `crc-32`. Python cannot check the last block of a pipe.

**Test.** `test_only_an_intact_compressed_file_is_answered`, which failed for those three files without the fix.
