package org.tallyway.log.brakes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.client.brakes.Stop;
import org.tallyway.log.clearing.Stops;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;
import org.tallyway.runtime.http.Problem;

/** Refuses a stop that no decision could fit, since it would stop nobody and pass for success. */
final class StopSubjects {
  /** What people put between the groups of an account's characters. */
  private static final Pattern GROUPING = Pattern.compile("[\\p{Z}\\p{Cf}\\p{Pd}.]");

  private StopSubjects() {}

  /**
   * @param forms those of all banks
   */
  static void requireUsable(Stop.Subject subject, List<AccountForm> forms) {
    String name = subject.name();
    if (name.getBytes(UTF_8).length > Decision.MAX_ID_BYTES
        || name.chars().anyMatch(Character::isISOControl)
        || (subject.isAccount()
            ? Stops.plain(name).isEmpty()
            : Stops.bare(name).allMatch(String::isEmpty))) {
      throw Problem.badRequest("No decision can have that '" + subject.kind() + "'.");
    }
    Optional<String> fault = subject.isAccount() ? faultOf(name.strip(), forms) : Optional.empty();
    if (fault.isPresent()) {
      throw Problem.badRequest("Nothing is stopped, since " + fault.get() + ".");
    }
  }

  private static Optional<String> faultOf(String typed, List<AccountForm> forms) {
    String joined = GROUPING.matcher(typed).replaceAll("").toUpperCase(Locale.ROOT);
    Optional<String> slip = Ibans.faultOf(Stops.plain(typed));
    // A bank's own token may look like an IBAN once it is made plain.
    boolean isToken = fits(typed, forms) && !Ibans.hasItsCountrysLength(joined);
    if (isToken
        || (slip.isEmpty()
            && Stream.of(typed, typed.toUpperCase(Locale.ROOT), joined)
                .anyMatch(spelt -> fits(spelt, forms)))) {
      return Optional.empty();
    }
    return slip.or(
        () -> Optional.of("no bank takes such an account; give all of it, as decisions do"));
  }

  private static boolean fits(String account, List<AccountForm> forms) {
    return Ibans.faultOf(account).isEmpty()
        && forms.stream().anyMatch(form -> form.faultOf(account).isEmpty());
  }
}
