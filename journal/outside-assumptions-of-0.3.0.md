# What 0.3.0 assumes of other people's software

What is new since 0.2.1 was read against what it relies on, as [once before](reading-the-libraries.md), and doubts became experiments. Ten assumptions were wrong and are fixed. No fault test had shown them, since our stand-ins
shared our beliefs. Nothing was tried against Amazon or Stripe themselves.

## The JDK's ahead-of-time cache, on Temurin 25.0.3

| The launcher assumed | Found | Verdict |
| --- | --- | --- |
| Java refuses a cache of other jars | It ran the old classes. The plain archive is refused. [JDK-8377932](https://github.com/openjdk/jdk/pull/29728) | [**wrong**](bugs/class-cache-ran-other-code.md) |
| A cache suits any processor | It holds call adapters as machine code, and all 319 loaded even with AVX turned off. [Others got `SIGILL`](https://github.com/adoptium/adoptium-support/issues/1507). | **wrong**, same entry |
| A damaged cache is refused | An empty or shortened one is. Zeroed pages crashed Java, and a changed string was printed. | **wrong**, same entry |
| Other options cost only time | So with ZGC, a heap of 40 GB and `--add-opens`. With `-Xshare:off`, Java refuses to start, and says why. | holds |
| An install may be read-only | Only `prepare` writes there. Read in the launcher, and not tried. | holds |

## S3, and its SDK 2.59.7

| The code assumed | Found | Verdict |
| --- | --- | --- |
| An error is about the whole store | An archived object gives 403 `InvalidObjectState` until it is restored (`GetObject`'s reference, as the SDKs reproduce it). | [**wrong**](bugs/unreadable-object-stopped-checks.md) |
| An upload needs no checksum | [Not with a retention period](https://github.com/aws/aws-sdk-php/issues/1694). | [**wrong**](bugs/locked-bucket-took-no-upload.md) |
| A missing key is 404 | [403 without `ListBucket`](https://github.com/aws/aws-cli/issues/2041). The manual asks for that right. Without it the store shows as failing, and nothing is dropped. | holds |
| Throttling is no damage | A 503, a 500 and a body that breaks off are all "unavailable", in `S3StoreTest`. Each read has the product's own deadline beside the SDK's. | holds |
| Ranges, conditional writes, versions | None is trusted. `Content-Range` is compared, and a key names its bytes, so racing uploads agree. A bucket with versions keeps each replica's upload, and bills it. | holds |
| A changed credentials file is read again | We guessed that it was not, without `?profile`. A running process took the new key, and `ProfileCredentialsProvider`'s source agrees. | holds |
| Credentials are whatever the SDK finds | Web identities and `role_arn` need its `sts` module (`WebIdentityCredentialsUtils`), which is not shipped. | **left**: use keys or the machine's role |

## Netty 4.2.21

Its sources jar could not be had. Classes were read in [its repository](https://github.com/netty/netty) at other commits, so only the tests speak for this version.

| The code assumed | Found | Verdict |
| --- | --- | --- |
| Each connection's certificate is checked | Not when a session is resumed (`ResumableX509ExtendedTrustManager`). | [**wrong**](bugs/resumed-session-skipped-trust.md) |
| A query's values come as they were sent | `QueryStringDecoder` split at a semicolon, and unescaped UTF-8 was garbled. | [**wrong** twice](bugs/query-text-was-changed.md) |
| Only servers limit resets | `AbstractHttp2ConnectionHandlerBuilder` asks its own flag, and not the connection. | [**wrong**](bugs/resets-closed-clients-connection.md) |
| A builder of our own keeps the guards against floods | The same class adds those for resets, empty frames and queued control frames before it calls ours. | holds |
| A window can be shrunk, and is topped up at half | `DefaultHttp2LocalFlowController` takes a negative step, stops at 0, and never takes back what it has granted. | holds |
| Only the long form of `onHeadersRead` is called | So in a far older decoder. Every HTTP/2 test depends on it. | holds |
| `GOAWAY` and refused streams resend nothing | `Http2AssumptionsTest` still passes without Vert.x. | holds |

The test of resets first went on failing after the fix. Its own server, being Netty's, also limits the resets that it sends. With that lifted, it failed without the fix and passed with it.

## RocksDB 11.8, under the index

| The code assumed | Found | Verdict |
| --- | --- | --- |
| Without a write-ahead log, a page and its position survive a crash together | [That fails only across column families](https://github.com/facebook/rocksdb/wiki/Atomic-flush). The index has one, and they share a batch. It needs no sync, since the log has the rest. | holds |
| A scan that ends has seen everything | [Only if `status()` agrees](https://github.com/facebook/rocksdb/wiki/Iterator), which each scan asks. Damage halts the index, and it is built again. | holds |
| A failed flush is noticed | [Later writes fail](https://github.com/facebook/rocksdb/wiki/Background-Error-Handling), which halts it too. | holds |
| No native handle is used once closed | Read in the product: bounds outlive their iterator, and closing waits for every use. | holds |

## Parquet 1.18.1

The export drives the writer's lower layers, a column to a thread, and its unit test read only the footer. So 400,000 random rows, with nulls, emoji and two groups, were written as Parquet and as JSON, with only the release's JDK modules.
pyarrow 25.0.1 found every cell equal and no bad page checksum, and opened an export with no rows. The stand-in for Hadoop's `CodecPool` makes a new compressor each time, so columns share none.

## Stripe's reversals

Its reference was read as [generated libraries](https://hexdocs.pm/striped/Stripe.TransferReversal.html) reproduce it.

| The adapter assumed | Found | Verdict |
| --- | --- | --- |
| A short balance has the code `balance_insufficient` | The refusal is documented, and its code is not. Three public programs know it by its words, and one of them had first missed it by that code. | [probably **wrong**](bugs/short-balance-without-code.md) |
| Parts can be reversed many times, each with metadata and a description | Yes, up to what is left. | holds |
| A transfer shows its newest ten, and the rest come in pages | Yes. | holds |
| `transfer.reversed` is also sent for a part | Yes. | holds |

## Not confirmed

- Stripe's code for reversing more than is left, as after a reversal by hand. Such a claw-back waits, and is reported. Its rules for idempotency keys were not read again, and are taken to cover reversals.
- Netty's counts of references, its native transport and its checks of host names were read only on the product's side. No run had the leak detector on.
- How other S3 servers report a corrupt object, and the SDK's own handling of retries and timeouts.
