package org.tallyway.log.lanes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tallyway.log.state.BankTerms;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.Settings;

/**
 * Gets what any one log node knows of the banks into the {@link Terms} of every lane. A node tells
 * its own leader of amendments. Account forms have no order of their own, so lane 0 gives them one,
 * and the other leaders copy it (journal/refusals.md). It runs on the loop of {@link Leaders}.
 */
public final class TermsExchange {
  private static final RpcMethod OFFER = RpcMethod.of("log.terms.offer", Role.LOG);
  private static final int FIRST_LANE = 0;
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A leader compares its terms with lane 0's once in this many periods. */
  private static final int PERIODS_FOR_COPY = 5;

  /** Lane 0's leader gives the nodes this many to offer a form, before it says there is none. */
  private static final int PERIODS_FOR_OFFERS = 10;

  /** A form in one node's file. One that the bank has had before is an old copy, and no news. */
  private record Form(String bank, AccountForm form) implements Wire {
    static Form decode(Decoder in) {
      return new Form(in.text(Integer.MAX_VALUE), AccountForm.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.text(bank).put(form);
    }

    boolean isNewsTo(Terms terms) {
      return terms.of(bank).lacks(form);
    }

    boolean isInForce(Terms terms) {
      return terms.of(bank).form().equals(Optional.of(form));
    }
  }

  private record Offer(Terms terms, List<Form> forms) implements Wire {
    static Offer decode(Decoder in) {
      return new Offer(Terms.decode(in), in.list(Integer.MAX_VALUE, Form::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.put(terms).list(forms);
    }
  }

  private final Lane lane;
  private final Operator operator;
  private final Leaders leaders;
  private final Loop replicaLoop;

  /** This node's files, by bank. */
  private final Map<String, Form> files = new HashMap<>();

  /** Those that were written while it ran, and have not come into force since. */
  private final Map<String, Form> edits = new TreeMap<>();

  private volatile List<Form> ignoredEdits = List.of();
  private long periodsAsLeader;
  private boolean askingOwnLeader;
  private boolean askingFirstLane;

  public TermsExchange(Lane lane, Operator operator, Leaders leaders, Loop replicaLoop) {
    this.lane = lane;
    this.operator = operator;
    this.leaders = leaders;
    this.replicaLoop = replicaLoop;
  }

  public void start() {
    leaders.serve(OFFER, this::consider);
    leaders.loop().execute(() -> leaders.loop().every(PERIOD, this::review));
  }

  private void review() {
    Banks banks = operator.banksNow();
    banks.keys().forEach(this::readFile);
    periodsAsLeader = lane.replica().leading() ? periodsAsLeader + 1 : 0;
    terms()
        .ifPresent(
            terms -> {
              tellOwnLeader(terms, withNews(terms, banks));
              askFirstLane(terms, banks);
              reviewEdits(terms);
            });
  }

  /** A file that is missing says nothing, since a node may have been packed without it. */
  private void readFile(String bank, BankKey key) {
    var now = new Form(bank, key.accounts());
    Form before = files.put(bank, now);
    if (now.form().equals(AccountForm.USUAL)) {
      edits.remove(bank);
    } else if (before != null && !before.equals(now)) {
      edits.put(bank, now);
    }
  }

  private void reviewEdits(Terms terms) {
    edits.values().removeIf(edit -> edit.isInForce(terms));
    ignoredEdits = edits.values().stream().filter(edit -> !edit.isNewsTo(terms)).toList();
  }

  /** What a person must see to. Any thread may ask. */
  public List<String> concerns() {
    return ignoredEdits.stream()
        .map(
            edit ->
                "keys/banks/%s.accounts was changed to a form that the bank has had before, which changes nothing. If it is an old copy, delete it, and update the one that packs are made from. To go back to it, write (?:%s) there."
                    .formatted(edit.bank(), edit.form()))
        .toList();
  }

  private Terms withNews(Terms terms, Banks banks) {
    boolean allHaveOffered = lane.number() == FIRST_LANE && periodsAsLeader > PERIODS_FOR_OFFERS;
    Terms news =
        terms
            .with(operator.firstSettings())
            .with(
                lane.machine()
                    .map(machine -> machine.keysToOffer(operator.signingKeys()))
                    .orElse(Settings.NONE));
    for (String bank : banks.names()) {
      boolean hasNoForm =
          allHaveOffered
              && terms.of(bank).isListed()
              && banks.key(bank).map(BankKey::accounts).equals(Optional.of(AccountForm.USUAL));
      news =
          news.with(
              bank,
              new BankTerms(
                  banks.turnOf(bank), hasNoForm ? List.of(AccountForm.USUAL) : List.of()));
    }
    return news;
  }

  private void tellOwnLeader(Terms terms, Terms news) {
    if (!askingOwnLeader && !terms.covers(news)) {
      askingOwnLeader = true;
      offer(lane.number(), new Offer(news, List.of()), _ -> askingOwnLeader = false);
    }
  }

  private void askFirstLane(Terms terms, Banks banks) {
    List<Form> forms = new ArrayList<>();
    for (String bank : banks.names()) {
      Optional.ofNullable(files.get(bank))
          .filter(file -> file.isNewsTo(terms))
          .ifPresent(forms::add);
    }
    boolean copyIsDue = lane.number() != FIRST_LANE && periodsAsLeader % PERIODS_FOR_COPY == 1;
    if (askingFirstLane || (forms.isEmpty() && !copyIsDue)) {
      return;
    }
    askingFirstLane = true;
    offer(
        FIRST_LANE,
        new Offer(terms, forms),
        answer -> {
          askingFirstLane = false;
          answer.ifPresent(this::heardFirstLane);
        });
  }

  private void heardFirstLane(Terms theirs) {
    terms().ifPresent(ours -> tellOwnLeader(ours, theirs));
  }

  /** The answer is that lane's terms afterwards. */
  private void offer(int to, Offer offer, Consumer<Optional<Terms>> done) {
    leaders.call(
        to,
        OFFER,
        offer.toBytes(),
        (result, _) ->
            done.accept(
                result instanceof RpcResult.Reply(byte[] body)
                    ? Optional.of(Decoder.parse(body, Terms::decode))
                    : Optional.empty()));
  }

  private void consider(RpcRequest request) {
    Offer offer = Decoder.parse(request.body(), Offer::decode);
    Terms ours = terms().orElse(Terms.NONE);
    Terms next = ours.with(offer.terms());
    for (Form file : offer.forms()) {
      if (file.isNewsTo(next)) {
        next = next.with(file.bank(), next.of(file.bank()).withForm(file.form()));
      }
    }
    if (ours.covers(next)) {
      answer(request);
    } else {
      List<byte[]> commands = next.commandsFrom(ours);
      replicaLoop.execute(() -> lane.submitInOrder(commands).thenRun(() -> answer(request)));
    }
  }

  private void answer(RpcRequest request) {
    terms()
        .ifPresentOrElse(
            terms -> request.reply(terms.toBytes()),
            () -> request.decline("this replica is catching up"));
  }

  private Optional<Terms> terms() {
    return lane.machine().map(LaneMachine::terms);
  }
}
