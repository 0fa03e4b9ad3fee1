package org.tallyway.log.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a lane's log says of one bank. Both parts only grow, so news may come twice or out of order.
 *
 * @param turn how often the bank has been added or retired, counting the founding as an addition
 * @param forms each account form that the bank has had, with the one in force last
 */
public record BankTerms(int turn, List<AccountForm> forms) implements Wire {
  public static final BankTerms NONE = new BankTerms(0, List.of());

  static BankTerms decode(Decoder in) {
    return new BankTerms(
        in.number(Integer.MAX_VALUE), in.list(Integer.MAX_VALUE, AccountForm::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(turn).list(forms);
  }

  /** Whether the deployment has ever had the bank. */
  public boolean isListed() {
    return turn > 0;
  }

  public boolean isRetired() {
    return isListed() && turn % 2 == 0;
  }

  /** Empty until the nodes have said whether they have a file for it. */
  public Optional<AccountForm> form() {
    return forms.isEmpty() ? Optional.empty() : Optional.of(forms.getLast());
  }

  /** Whether a node's file holds a form that this bank has never had. */
  public boolean lacks(AccountForm form) {
    return !form.equals(AccountForm.USUAL) && !forms.contains(form);
  }

  public BankTerms withForm(AccountForm form) {
    return form().equals(Optional.of(form))
        ? this
        : new BankTerms(turn, Stream.concat(forms.stream(), Stream.of(form)).toList());
  }

  BankTerms orNewer(BankTerms other) {
    return new BankTerms(
        Math.max(turn, other.turn), other.forms.size() > forms.size() ? other.forms : forms);
  }
}
