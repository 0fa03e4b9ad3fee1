# A transport that could not upload stranded every file

**Found by** independent testing of 0.5.0 (`failed-uploads-strand-every-bank-file`, `upload-that-cannot-start-strands-files`).

**How it showed.** With the bank down and `--into` emptied between runs, as systemd's `RuntimeDirectory=` does, six of six files were fetched and lost. A script with Windows line ends stranded three, though none of it had run.

**Cause.** The limit of three counted only the files in that folder. The program was checked only for its mode.

**Fix.** The gateways refuse a fetch while they have three notes of uploads that failed or have not ended. Counting only failed ones would miss a run that is killed each time. A file that the failed program took away is saved again.
A script's interpreter is looked up before any fetch, through `env` too. The exit codes 126 and 127 prove nothing, since a script can end with them after its upload.

**Cost.** At most three uploads to a bank run at once.

**Test.** `FetchingTest.threeUnfinishedUploadsStopFetchingUntilOneIsClearedUp` and `UploadProgramTest`.
