package org.tallyway.log.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.ids.IdKey;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;

class DraftsTest {
  private final SplittableRandom random = new SplittableRandom(3);
  private final AmountKeys keys = AgreedKeys.of(SigningKey.generate(random));
  private final List<Draft> drafts = new ArrayList<>();
  private final List<Handling> handlings = new ArrayList<>();
  private final List<Amount> amounts = new ArrayList<>();

  private Bytes bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Bytes.wrap(bytes);
  }

  private Command.IssueTracked.Part part(int count) {
    var part =
        new Command.IssueTracked.Part(
            count, new Encoder(), new Encoder(), new Encoder(), Hash.random(random));
    for (int i = 0; i < count; i++) {
      var body =
          new Body(
              Hash.random(random),
              bytes(Body.SALT_BYTES),
              bytes(random.nextInt(Body.MAX_CIPHERTEXT_BYTES + 1)));
      drafts.add(
          new Draft(IdKey.of(Hash.random(random)), Hash.random(random), Hash.random(random), body));
      handlings.add(new Handling("bank-" + i, Hash.random(random), Handling.Wish.PAYOUT, true));
      part.drafts().put(drafts.getLast());
      part.handlings().put(handlings.getLast());
      amounts.add(new Amount("EUR", i));
      part.amounts().put(amounts.getLast());
    }
    return part;
  }

  @Test
  void aJoinedCommandHasTheStoredFormAndIsReadInPlace() {
    List<Command.IssueTracked.Part> parts = List.of(part(1), part(300), part(40));
    Figures encrypted = Command.IssueTracked.encryptAmounts(parts, keys.shared().orElseThrow());
    byte[] joined = Command.IssueTracked.join(5, 6, Stamp.at(7), parts, encrypted);

    var whole =
        new Command.IssueTracked(
            new Command.Issue(5, 6, drafts), Stamp.at(7), handlings, encrypted);
    assertThat(joined).isEqualTo(whole.toBytes());
    assertThat(keys.read(encrypted, whole::readAmounts)).isEqualTo(amounts);
    Drafts read =
        Drafts.of(((Command.IssueTracked) Decoder.parse(joined, Command::decode)).issue().drafts());
    assertThat(
            IntStream.range(0, read.size())
                .mapToObj(
                    row ->
                        new Draft(
                            read.ids().get(row),
                            read.tags().get(row),
                            read.commitment(row),
                            read.body(row))))
        .containsExactlyElementsOf(drafts);
  }

  @Test
  void aCommandThatIsCutShortIsRefused() {
    byte[] joined =
        Command.IssueTracked.join(
            5, 6, Stamp.at(7), List.of(part(3)), new Figures(Figures.Form.ENCRYPTED, bytes(9)));
    for (int length = 0; length < joined.length; length++) {
      byte[] cut = Arrays.copyOf(joined, length);
      assertThatThrownBy(() -> Decoder.parse(cut, Command::decode))
          .isInstanceOf(InvalidException.class);
    }
  }
}
