package org.tallyway.client.amend;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.client.Patience;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonException;

/** Takes signed amendments to the board. It blocks, and every step is safe to repeat. */
public final class AmendmentSubmitter {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration ENDORSEMENT_TIMEOUT = Duration.ofSeconds(1);

  /** Nodes ask the board twice a second. One that takes longer than this learns later. */
  private static final Duration SPREADING = Duration.ofSeconds(5);

  /** How a submission ended. */
  public sealed interface Result {
    /**
     * It is in force.
     *
     * @param behind the nodes that did not say that they have learnt of it
     */
    record InForce(Enacted enacted, List<String> behind) implements Result {}

    /** It was not sent, for these reasons, each a sentence. */
    record NotReady(List<String> obstacles) implements Result {}

    /** It is not in force, and cannot be as it stands. */
    record Refused(String why) implements Result {}

    /** The board said nothing final. It may yet take effect, so submit it again. */
    record Unknown(String why) implements Result {}
  }

  private final TrustFeed feed;
  private final HttpClient http;

  public AmendmentSubmitter(Trust known, Loop loop) {
    feed = new TrustFeed(known, loop);
    http = HttpClient.open(loop, HttpClient.Settings.forNodes(feed));
  }

  /** The trust, with every amendment seen so far. */
  public Trust trust() {
    return feed.get();
  }

  /** Asks the board for the amendments that {@link #trust} lacks. False if it gave no answer. */
  public boolean catchUp() {
    return feed.tryToCatchUp();
  }

  /**
   * For a board that gives no certificate: what two of its nodes have saved, up to a change of
   * seats that {@code known} lacks. After a power cut the board waits for that seat's new node.
   */
  public Optional<Trust> recallSeatChange(Trust known) {
    return Recollection.upToSeatChange(known, http).join();
  }

  /** Tries until the amendment is in force or cannot be, or else gives the last try's result. */
  public Result submit(Countersigned amendment, Duration patience) throws InterruptedException {
    long deadline = Patience.deadline(System.nanoTime(), patience);
    while (true) {
      Result result = attempt(amendment);
      if (result instanceof Result.InForce
          || result instanceof Result.Refused
          || System.nanoTime() - deadline > 0) {
        return result;
      }
      Thread.sleep(PAUSE);
    }
  }

  private Result attempt(Countersigned given) throws InterruptedException {
    SignedAmendment amendment = given.signed();
    boolean current = catchUp();
    Optional<Result> settled = settled(amendment);
    if (settled.isPresent()) {
      return settled.get();
    }
    List<Node> nodes =
        Stream.concat(trust().nodes().stream(), Listing.in(amendment).nodes().stream()).toList();
    List<String> obstacles = Obstacles.to(amendment, trust(), NodeReadiness.ask(http, nodes));
    if (!obstacles.isEmpty()) {
      // A shard that is not ready is why no gateway reaches it.
      List<String> causes = Spares.lackingFor(amendment.change(), trust(), http);
      return new Result.NotReady(Stream.concat(causes.stream(), obstacles.stream()).toList());
    }
    // One node's answer may be a block or two old.
    if (!current || amendment.amendment().number() > trust().charter().amendments().size()) {
      return new Result.Unknown(
          current
              ? "the board has not enacted the amendments before it"
              : "the board is out of reach");
    }
    try {
      Vetting.checkApprovals(trust(), given);
      Vetting.checkContent(trust(), amendment);
    } catch (InvalidException unfit) {
      return new Result.Refused(unfit.getMessage());
    }
    List<String> lacking = Spares.lackingFor(amendment.change(), trust(), http);
    if (!lacking.isEmpty()) {
      return new Result.NotReady(lacking);
    }
    Result sent = send(given);
    catchUp();
    return settled(amendment).orElse(sent);
  }

  private Result send(Countersigned amendment) {
    SignedAmendment endorsed = amendment.signed();
    if (!(endorsed.change() instanceof Change.ReplaceParty)) {
      List<String> objections = new ArrayList<>();
      endorsed = endorse(amendment, objections);
      if (endorsed.seats().size() < Genesis.QUORUM) {
        return new Result.NotReady(
            Stream.concat(Stream.of("Fewer than 4 board nodes endorse it."), objections.stream())
                .toList());
      }
    }
    Progress progress =
        feed.board().amend(endorsed).thenApply(Certified::value).exceptionally(_ -> null).join();
    if (progress instanceof Progress.Refused(String why)) {
      try {
        trust().charter().summary().checkSigned(endorsed, trust().genesis());
      } catch (InvalidException lacking) {
        return new Result.Refused(lacking.getMessage());
      }
      // It is one node's word, and a reason such as a height not yet reached passes by itself.
      return new Result.NotReady(List.of("The board refuses it for now: " + why + "."));
    }
    return new Result.Unknown("the board has not confirmed it");
  }

  private SignedAmendment endorse(Countersigned amendment, List<String> objections) {
    Trust trust = trust();
    byte[] message = amendment.signed().amendment().signedBytes(trust.genesis());
    Map<Node, CompletableFuture<HttpResult>> asked = new LinkedHashMap<>();
    for (Node node : trust.nodes(Role.BOARD)) {
      asked.put(node, http.send(Endorsement.request(node.url(), amendment, ENDORSEMENT_TIMEOUT)));
    }
    SignedAmendment endorsed = amendment.signed();
    for (var each : asked.entrySet()) {
      try {
        if (!(each.getValue().join() instanceof HttpResult.Answered(Response reply))) {
          throw new InvalidException("it gives no answer");
        }
        if (reply.status() != 200) {
          throw new InvalidException(Problem.from(reply).detail());
        }
        PartySignature signature = Endorsement.givenIn(reply.body());
        require(trust.charter().seats().verifies(signature, message), "its signature is false");
        endorsed = endorsed.with(signature);
      } catch (InvalidException | JsonException objection) {
        objections.add(each.getKey().name() + ": " + objection.getMessage() + ".");
      }
    }
    return endorsed;
  }

  private Optional<Result> settled(SignedAmendment amendment) throws InterruptedException {
    Charter charter = trust().charter();
    int count = charter.amendments().size();
    long number = amendment.amendment().number();
    Optional<Enacted> enacted = charter.find(amendment.amendment());
    if (enacted.isPresent()) {
      return Optional.of(new Result.InForce(enacted.get(), awaitSpreading(count)));
    }
    return number >= count || charter.isDue(amendment.amendment())
        ? Optional.empty()
        : Optional.of(new Result.Refused("another amendment has taken its number, " + number));
  }

  /** Waits for the nodes that answer, and names all that have not said that they know. */
  private List<String> awaitSpreading(long count) throws InterruptedException {
    long deadline = System.nanoTime() + SPREADING.toNanos();
    while (true) {
      Map<Node, NodeReadiness> nodes = NodeReadiness.ask(http, trust().nodes());
      nodes
          .values()
          .removeIf(
              its -> its instanceof NodeReadiness.Following(long known, _, _) && known >= count);
      if (nodes.values().stream().noneMatch(NodeReadiness.Following.class::isInstance)
          || System.nanoTime() - deadline > 0) {
        return nodes.keySet().stream().map(Node::name).toList();
      }
      Thread.sleep(PAUSE);
    }
  }
}
