# A summary had its file's mode and the steward's group

Found by the tester of the operator's tools.

Files with mode 0640 in a restricted group gave a summary that the steward's primary group could read, with every genotype. Only the mode was copied.

Both kinds of summary now get the file's group. If the steward cannot assign it, the group gets no more than other users. Clearing all of its
bits, as suggested, would have locked a group out of a public file. Existing summaries keep their group, which is an upgrade step.

Test: `test_summary_has_the_group_of_its_file`.

The tester of this fix found that it took the web server's group from a summary in a setgid directory. Such a directory's group now stays.

Cost: if the steward cannot assign the file's group, a web server that reads through that group cannot read the summary until its group is changed.
