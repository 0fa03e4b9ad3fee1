package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.TrustManager;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;
import org.tallyway.runtime.tls.SystemAuthorities;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket that is reached over the S3 API. Each request waits on a virtual thread of its own. */
public final class S3Store implements ObjectStore {
  /** A statement of 1,500 cold entries then takes six round trips. */
  private static final int CONNECTIONS = 256;

  /** Bounds what a silent store can make a node hold. */
  private static final int MAX_REQUESTS_IN_HAND = 16 * CONNECTIONS;

  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(3);
  private static final Duration TURN_PATIENCE = Duration.ofSeconds(5);

  /** A server may be silent this long while it makes a large upload durable. */
  private static final Duration SILENCE_PATIENCE = Duration.ofSeconds(30);

  private static final int RANGE_NOT_SATISFIABLE = 416;

  private interface Call<T> {
    T run(S3Client client) throws IOException;
  }

  private final StoreUrl url;
  private final Semaphore room = new Semaphore(MAX_REQUESTS_IN_HAND);
  private final Semaphore connections = new Semaphore(CONNECTIONS, true);
  private final CompletableFuture<Void> needed = new CompletableFuture<>();
  private final CompletableFuture<S3Client> client;

  /** The SDK takes about a second to load, which it does in the background at the first request. */
  public S3Store(StoreUrl url) {
    this.url = url;
    client =
        needed.thenApplyAsync(
            _ -> connect(url), Thread.ofPlatform().daemon().name("s3-start")::start);
  }

  private static S3Client connect(StoreUrl url) {
    return S3Client.builder()
        .endpointOverride(url.server())
        .forcePathStyle(true)
        // The SDK's own search for a region would ask the cloud's metadata service, and then fail.
        .region(
            url.region()
                .or(SdkSystemSetting.AWS_REGION::getStringValue)
                .map(Region::of)
                .orElse(Region.US_EAST_1))
        .credentialsProvider(credentials(url))
        // Many servers lack the newer checksums and chunked bodies. Every copy is read back anyway.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        // One more try covers a connection that had gone stale. After that, another store is
        // quicker.
        .overrideConfiguration(
            all ->
                all.retryStrategy(
                    AwsRetryStrategy.standardRetryStrategy().toBuilder().maxAttempts(2).build()))
        .httpClientBuilder(http())
        .build();
  }

  private static Apache5HttpClient.Builder http() {
    Apache5HttpClient.Builder http =
        Apache5HttpClient.builder()
            .maxConnections(CONNECTIONS)
            .connectionTimeout(CONNECT_PATIENCE)
            .socketTimeout(SILENCE_PATIENCE);
    return SystemAuthorities.get()
        .map(trust -> http.tlsTrustManagersProvider(() -> new TrustManager[] {trust}))
        .orElse(http);
  }

  private static AwsCredentialsProvider credentials(StoreUrl url) {
    return url.profile().isPresent()
        ? ProfileCredentialsProvider.builder()
            .profileFile(ProfileFileSupplier.defaultSupplier())
            .profileName(url.profile().get())
            .build()
        : DefaultCredentialsProvider.builder().build();
  }

  @Override
  public String name() {
    return url.place();
  }

  @Override
  public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
    return call(s3 -> get(s3, id, offset, length), ObjectRead.Unavailable::new);
  }

  private ObjectRead<byte[]> get(S3Client s3, ObjectId id, long offset, int length)
      throws IOException {
    String range = offset + "-" + (offset + length - 1);
    try (ResponseInputStream<GetObjectResponse> body =
        s3.getObject(get -> get.bucket(url.bucket()).key(id.key()).range("bytes=" + range))) {
      String given = body.response().contentRange();
      if (given == null ? length != id.size() : !given.equals("bytes " + range + "/" + id.size())) {
        body.abort();
        return given == null
            ? new ObjectRead.Unavailable<>("the server ignores ranges")
            : new ObjectRead.Damaged<>("the object has another length");
      }
      byte[] bytes = new byte[length];
      if (body.readNBytes(bytes, 0, length) < length || body.read() >= 0) {
        body.abort();
        return new ObjectRead.Unavailable<>("the answer has another length than it states");
      }
      return new ObjectRead.Found<>(bytes);
    } catch (NoSuchKeyException | NoSuchBucketException absent) {
      return new ObjectRead.Missing<>();
    } catch (InvalidObjectStateException archived) {
      return new ObjectRead.Damaged<>("the store has archived the object");
    } catch (S3Exception refused) {
      if (refused.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new ObjectRead.Damaged<>("the object is cut short");
      }
      throw refused;
    }
  }

  @Override
  public CompletableFuture<Optional<String>> put(ObjectId id, Path file) {
    return call(
        s3 -> {
          // A bucket with Object Lock takes no upload without a checksum.
          String md5 = Md5Utils.md5AsBase64(file.toFile());
          s3.putObject(
              put -> put.bucket(url.bucket()).key(id.key()).contentMD5(md5),
              RequestBody.fromFile(file));
          return Optional.empty();
        },
        Optional::of);
  }

  /** For a local cluster. A node never makes a bucket, whose settings are its owner's to choose. */
  public CompletableFuture<Optional<String>> createBucketIfAbsent() {
    return call(
        s3 -> {
          try {
            s3.headBucket(head -> head.bucket(url.bucket()));
          } catch (NoSuchBucketException absent) {
            s3.createBucket(create -> create.bucket(url.bucket()));
          }
          return Optional.empty();
        },
        Optional::of);
  }

  private <T> CompletableFuture<T> call(Call<T> call, Function<String, T> failed) {
    if (!room.tryAcquire()) {
      return completedFuture(failed.apply("too many requests are waiting"));
    }
    needed.complete(null);
    return supplyAsync(() -> inTurn(call, failed), Thread::startVirtualThread)
        .whenComplete((_, _) -> room.release());
  }

  private <T> T inTurn(Call<T> call, Function<String, T> failed) {
    try {
      if (!connections.tryAcquire(TURN_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        return failed.apply("every connection is busy");
      }
      try {
        return call.run(client.join());
      } finally {
        connections.release();
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      return failed.apply(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    }
  }

  @Override
  public void close() {
    client.thenAccept(S3Client::close);
  }
}
