# The command sends each bank file itself

## The problem

The ledger made sure that a file was *fetched* once. Sending it was left to two lines of shell in the manual: `fetch`, then a loop that uploaded every `*.xml` and deleted it on success.
An upload can deliver and then fail, as when an SFTP server moves the file away before the client's closing `stat`. The next run's `fetch` refused the folder, as designed, and the loop then sent the leftover.
On real processes the bank got 3 of 3 transfers twice. Nothing locked the folder, so a slow upload met the next run too. The transport's host also needed the admin token, which frees doubts.

## The rule

`fetch --send PROGRAM` runs the program once for a file that this very run has fetched, and for no other. So whatever lies in the folder at the start is never offered, whatever crashed.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a file renamed to `.maybe-sent`? | After a failure, or at the next start | Before the upload. The program would then give the bank that name, and safety does not need it. |
| Who tells a person? | The gateways, from a note that is written before the upload | The exit code alone: a timer hides it, and `/run` is lost with its host. Confirming the fetch only after the upload: each upload of over 5 s would put its payments in doubt. |
| Does a leftover stop later files? | Only from the third | Always: one failure at night stops all wages. Never: with a run each minute, an hour's outage strands 60 files, each a question to the bank. |
| What ends a leftover? | Any report on the file, which shows that it arrived; or a person | A time limit, which would be a guess |
| Is `fetch` without `--send` kept? | Yes, and it renames leftovers too | Removing it would stop every existing transport at the upgrade. |

That last rename protects the old loop where it is still installed, since `*.xml` no longer matches. Two runs of it that start in the same instant can still both see a new file, so the upgrade steps say to replace it.

The program is looked up before anything is fetched, because a typing error would otherwise strand a file.

The fetch token opens two routes. They still take the admin token, so that an upgraded deployment goes on until its party runs `rotate token fetch`.

## An upload outlives its run

The first lock ended with the command's process. After `kill`, with either signal, a slow upload went on, and the next run told a person to ask the bank and send the file if it was not there.
The bank did not have it yet, and got it seconds later, so whoever obeyed would have sent it twice. A `fetch` without `--send` took no lock, and said the same of a healthy upload.

Now the lock's file names the upload's process, and no run touches the folder while that lives. So a file is called `.maybe-sent` only once its upload has ended.
Killing the upload from a shutdown hook would miss `kill -9`, and Java's children inherit no lock.

That still missed two cases. A run could be killed between starting the upload and noting it. And a script could fail while its `sftp` went on.
So the program now starts behind a shell that waits for one line, which the run writes only after the note. If the run dies first, the shell reads the end of its input and runs nothing.
For the children, a later run needs something that they all inherit and that it can see. Only the last option was built.

| Mark | Lost by | Other fault |
| --- | --- | --- |
| The parent's number | any child whose parent has ended | |
| A session or process group | `setsid`, and job control | Ctrl-C no longer reaches the upload. |
| A lock on an inherited file | `ssh` and Python's `subprocess`, which close what they inherit | |
| A variable of the environment | `env -i`, `sudo` | The run would read other programs' environments, with their secrets. |
| **A random limit on file locks** (`ulimit -x`) | only a program that sets that limit | `su` sets it, so an upload now also has [a keeper](bugs/upload-under-su-outlives-the-lock.md). Linux has not enforced it since 2.4, and shows it to anyone in `/proc/PID/limits`. |

An upload that succeeds is not searched, so a shared SSH connection that stays open stops nothing. After a failure it stops later runs until it ends, and they name it.
A program that hands the file to a service that was already running has no child. Nothing on this host can see that delivery, so the manual forbids it.

## Two faults of the same edge

**A report whose name is not UTF-8 was never read.** The listing turned each path into text, which replaces such bytes. The file was then not found, and that was taken for another gateway's having moved it.
The inbox now keeps the listed path, and names anything that is listed twice and never found.

**A release ignored the machine's authorities.** `jlink` copies the builder's store into the runtime. A checkout hid this, since its JDK links to the system's.
The command now reads the system's PEM bundle, or `SSL_CERT_FILE`, for banks and object stores, and the release ships no store. Pointing Java at `/etc/ssl/certs/java/cacerts` would be shorter, but only a machine with a packaged Java has that file.
An option for each bank was not built: `SSL_CERT_FILE` serves a private authority. An engine that uses the library keeps its own Java's store.

## Tests

`PayrollTest.theManualsTransportSendsEachFileOnceThoughItsUploadFailsAfterDelivery` runs the manual's block on a host that has only the trust file and the fetch token.
`SendingLockTest` has the children and the instant before the note. `FetchingTest` has the notes and the report's name, and `ReleaseTest.itBelievesTheMachinesAuthoritiesAndShipsNone` the authorities.
