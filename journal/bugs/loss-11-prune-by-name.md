# `--prune` matched versions by name

Found by the tester of answers (a version that stayed) and the tester who followed those leads (the deletion).

## Symptom and cause

With another site's token, and the documented directory name `summary` at both sites, `--prune` deleted the registered version.
Conversely it kept `00000001.fvs`, with a withdrawn person, because another dataset used a file of that name. It compared only the last
components of paths, since a site can serve a copy of the directory under any path.

## Fix

The catalog already pins the hash of a version's head, which covers the checksum of every page. The dataset's document now shows it, and
`--prune` compares it with each local version. It refuses unless one of the token's own datasets uses a version in the directory, and
prints each old version that stays. Every steward sees every hash, so a directory that two sites serve keeps the versions of both.
An unreadable version stays if its name is registered, because one read error proves nothing.

Cost: the head of each version is read, and `--prune` needs a service of 0.3.

## Test

`prune_identifies_registered_versions_by_their_content`.
