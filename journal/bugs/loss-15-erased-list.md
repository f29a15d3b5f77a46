# A damaged list of erased ranges lost intact frames

**Found by** the tester who reproduced the known issues.

**Symptom.** With one flipped bit in the list of one copy, and one in a frame of the other, that frame's query gave 410.

**Cause.** Only the list mapped offsets to positions, so every frame after the first erased range counted as damaged.

**Fix.** A frame's CRC covers its offset, and is a bijection of it. Running the CRC backwards gives the offset of each intact frame,
from which the list is rebuilt. A damaged frame gives an arbitrary offset. It is rejected unless that falls between its
neighbors, which has a probability of the size of that gap divided by 2^32.

**Options.** Fetching the list from another holder does not help a single coordinator. Writing it twice changes the format, does
not help existing files, and puts both lists in one sector.

**Cost.** One pass over the copy, bit by bit. The frames do not show why a range is absent, so without another holder the released
ranges count in `lost_segment_count`.

**Test.** `only_copy_keeps_its_frames_without_its_list_of_erased_ranges`.
