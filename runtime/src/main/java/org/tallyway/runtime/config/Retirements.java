package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The newest {@link Retirement} of each party, as board nodes serve them and all nodes save them.
 */
public record Retirements(int version, List<Retirement> retirements) {
  public static final String PATH = "/v1/retirements";
  public static final Retirements NONE = of(List.of());

  private static final System.Logger LOG = System.getLogger(Retirements.class.getName());

  public static Retirements of(List<Retirement> retirements) {
    return new Retirements(JsonFiles.VERSION, retirements);
  }

  /** Checks no signature. Refuses other bytes with a {@link ConfigException}. */
  public static Retirements parse(byte[] json) {
    return JsonFiles.parse("the retirements", json, Retirements.class, "Send them again.");
  }

  /** What the node has saved. Damage must not keep it down, since the board has them too. */
  public static Retirements savedBy(PartyDirectory files, String node, Trust trust) {
    Path file = files.retirements(node);
    try {
      return Files.exists(file)
          ? NONE.with(JsonFiles.read(file, Retirements.class, ""), trust)
          : NONE;
    } catch (ConfigException damaged) {
      LOG.log(
          Level.WARNING, "Asking the board for the retirements, since " + file + " is unusable.");
      return NONE;
    }
  }

  /** Saves them, or says in the log why it could not. */
  public void save(PartyDirectory files, String node) {
    try {
      PrivateFiles.write(files.retirements(node), JsonFiles.text(this));
    } catch (ConfigException unwritable) {
      LOG.log(
          Level.WARNING, "A restart will have to ask the board again. " + unwritable.getMessage());
    }
  }

  public byte[] toJson() {
    return JsonFiles.text(this).getBytes(UTF_8);
  }

  /**
   * With those of the others that go further and are true. It checks one for each party at most.
   */
  public Retirements with(Retirements others, Trust trust) {
    Map<String, Retirement> newest = new TreeMap<>();
    retirements.forEach(known -> newest.put(known.party(), known));
    Set<String> tried = new HashSet<>();
    for (Retirement other : others.retirements) {
      if (!covers(other) && tried.add(other.party()) && other.countsIn(trust)) {
        newest.put(other.party(), other);
      }
    }
    return of(List.copyOf(newest.values()));
  }

  /** Whether these retire at least as much of that party's. */
  public boolean covers(Retirement other) {
    return retirements.stream()
        .anyMatch(
            known ->
                known.party().equals(other.party())
                    && known.certificatesFrom() >= other.certificatesFrom());
  }

  public Retirements without(String party) {
    return of(retirements.stream().filter(each -> !each.party().equals(party)).toList());
  }

  public Trust applyTo(Trust trust) {
    Trust after = trust;
    for (Retirement each : retirements) {
      after = after.retiring(each.party(), each.certificatesFrom());
    }
    return after;
  }
}
