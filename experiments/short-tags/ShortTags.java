import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Writes a tag as its first five bytes, which a dictionary on the node's disk turns back. */
final class ShortTags {
  private static final int PREFIX_BYTES = 5;
  private static final int TILE = 32;
  private static final int TILES = 20_000;
  private static final int NEW_IN_OBJECT = 100_000;

  private final KeyValue dictionary;

  /** Tags whose prefix an earlier tag has. They are always written whole. */
  private final Set<Hash> whole = new HashSet<>();

  private ShortTags(KeyValue dictionary) {
    this.dictionary = dictionary;
  }

  public static void main(String[] args) throws IOException {
    Path path = Path.of(args[0]);
    int accounts = Integer.parseInt(args[1]);
    try (KeyValue dictionary = RocksKeyValue.open(path)) {
      var tags = new ShortTags(dictionary);
      long began = cpuNanos();
      for (int first = 0; first < accounts; first += NEW_IN_OBJECT) {
        tags.enrol(IntStream.range(first, first + NEW_IN_OBJECT).mapToObj(ShortTags::tag).toList());
      }
      dictionary.flush();
      System.out.println((cpuNanos() - began) / accounts + " ns a new account");
      tags.readTiles(accounts);
      System.out.println(tags.whole.size() + " tags share a prefix");
    }
    long bytes = FileTrees.walk(path).stream().mapToLong(file -> file.toFile().length()).sum();
    System.out.println(bytes / accounts + " bytes an account");
  }

  private void enrol(List<Hash> fresh) {
    var batch = new Batch();
    byte[] last = {};
    for (Hash tag : fresh.stream().sorted().toList()) {
      byte[] prefix = prefix(tag);
      if (Arrays.equals(prefix, last) || dictionary.get(prefix) != null) {
        whole.add(tag);
      } else {
        batch.put(prefix, Arrays.copyOfRange(tag.raw(), PREFIX_BYTES, Hash.BYTES));
      }
      last = prefix;
    }
    dictionary.write(batch);
  }

  private byte[] encode(List<Hash> tile) {
    int mask = 0;
    for (int i = 0; i < TILE; i++) {
      mask |= whole.contains(tile.get(i)) ? 1 << i : 0;
    }
    var out = new Encoder().i32(mask);
    tile.forEach(tag -> out.raw(whole.contains(tag) ? tag.raw() : prefix(tag)));
    return out.toArray();
  }

  private List<Hash> decode(byte[] tile) {
    var in = new Decoder(tile);
    int mask = in.i32();
    return IntStream.range(0, TILE)
        .mapToObj(i -> (mask >>> i & 1) == 1 ? Hash.decode(in) : lookUp(in.raw(PREFIX_BYTES)))
        .toList();
  }

  private Hash lookUp(byte[] prefix) {
    byte[] rest = Objects.requireNonNull(dictionary.get(prefix));
    return Hash.of(new Encoder(Hash.BYTES).raw(prefix).raw(rest).toArray());
  }

  private void readTiles(int accounts) {
    var random = new SplittableRandom();
    long nanos = 0;
    for (int i = 0; i < TILES; i++) {
      List<Hash> tile = random.ints(TILE, 0, accounts).mapToObj(ShortTags::tag).toList();
      byte[] encoded = encode(tile);
      long began = cpuNanos();
      if (!decode(encoded).equals(tile)) {
        throw new IllegalStateException("a tile came back changed");
      }
      nanos += cpuNanos() - began;
    }
    System.out.println(nanos / TILES + " ns for a tile's tags");
  }

  private static byte[] prefix(Hash tag) {
    return Arrays.copyOf(tag.raw(), PREFIX_BYTES);
  }

  private static Hash tag(int account) {
    return Sha256.of(new Encoder(Integer.BYTES).i32(account).toArray());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
