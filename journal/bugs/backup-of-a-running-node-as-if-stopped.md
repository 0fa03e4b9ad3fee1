# `backup` copied a running replica as if it were stopped

**Found by** independent testing of the core, whose harness gave the wrong `--dir` by mistake. A second tester repeated it.

**How it showed.** A log node had an absolute `data_dir`. Under load, `backup` from a second copy of its settings exited 0 in 7 of 10 tries, with files from different moments. No harm to a restore was shown.

**Cause.** Only the lock beside the settings said whether the node ran.

**Fix.** The replica's lock in its data directory must be free before and after the copy. A watch or a board node keeps no lock there, so this does not cover them.

**Cost.** None.

**Test.** `BusyBackupTest` fails without the fix.

Watches [now take the lock too](../an-admin-token-for-each-role.md#backups-in-passing), and board nodes already did.
