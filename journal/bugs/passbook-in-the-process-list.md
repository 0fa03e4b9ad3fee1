# The usual way to give a passbook showed it to the machine's other users

**Found by** reading the defaults.

**How it showed.** `statement` needed `--passbook`, and the help and the manual gave the secret as its value. A passbook cannot be revoked.

**Cause.** The safe way was an option.

**Fix.** With no `--passbook`, the command asks for it without showing it, or reads standard input. The argument still works, since released programs use it.

**Cost.** None.

**Test.** `StatementOutcomesTest` pipes the passbook in.
