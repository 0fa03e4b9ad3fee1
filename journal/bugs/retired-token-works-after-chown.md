# A retired token went on working if its successor arrived under another owner

**Found by** independent testing of the operator's tools.

**How it showed.** Root copied new tokens and certificates in, and ran `chown` three seconds later. The nodes kept the retired token for good, and `status` found nothing wrong.

**Cause.** `Reloaded` kept the stamp of a reading that had failed, and the stamp leaves out the owner.

**Fix.** A file that could not be used is read again each second, whatever its stamp, and is named in `status` meanwhile. Adding the owner to the stamp would have missed access lists and the folder's mode.

**Cost.** An unusable file is read once a second.

**Test.** `ReloadingTest.aFileThatCouldNotBeReadIsTriedAgainThoughItLooksTheSame`.
