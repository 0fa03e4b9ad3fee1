import org.tallyway.protocol.crypto.Hash;
import java.util.List;

/** One way to keep the counts. */
interface Layout extends AutoCloseable {
  /** Gives each tag its next ordinal, and returns those. */
  long[] number(List<Hash> tags);

  /** The same for tags that are new, and in order. */
  void enrol(List<Hash> tags);

  void seal();

  void persist();

  @Override
  void close();
}
