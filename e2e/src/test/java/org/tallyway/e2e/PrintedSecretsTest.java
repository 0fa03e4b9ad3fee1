package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.config.Node;

/** A record prints every component, and engines log what the library gives them. */
class PrintedSecretsTest {
  private static final Pattern SECRET =
      Pattern.compile("(?i).*(receipt|token|secret|passbook|password)s?|key");

  /** Their own text is all of their value. */
  private static final Pattern PLAIN = Pattern.compile("(?!.*function).*\\.(String|Hash)>*");

  @Test
  void noRecordOfTheLibraryPrintsASecretByDefault() {
    List<Class<?>> holders =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages(
                    "org.tallyway.client", "org.tallyway.protocol", "org.tallyway.runtime")
                .stream()
                .filter(JavaClass::isRecord)
                .<Class<?>>map(JavaClass::reflect)
                // A node's key is its public one.
                .filter(
                    type ->
                        type != Node.class
                            && Stream.of(type.getRecordComponents())
                                .anyMatch(PrintedSecretsTest::isSecret))
                .toList();

    // The compiler's own is final.
    assertThat(holders)
        .contains(Payout.class)
        .allSatisfy(
            type ->
                assertThat(Modifier.isFinal(type.getMethod("toString").getModifiers()))
                    .as("%s prints it", type)
                    .isFalse());
  }

  @Test
  void aResultPrintsOnlyThePublicPartOfItsReceipt() {
    String receipt = "tw1.PUBLIC.PRIVATE";
    var payout =
        new Payout("id", 0, 1, "reference", receipt, PaymentOutcome.NOT_SENT, true, Remarks.NONE);

    assertThat(
            List.of(
                payout,
                new Outcome.Answered<>(payout.asResult()),
                new Presented(receipt, OptionalLong.empty())))
        .allSatisfy(
            result ->
                assertThat(result.toString()).contains("tw1.PUBLIC").doesNotContain("PRIVATE"));
  }

  private static boolean isSecret(RecordComponent part) {
    return SECRET.matcher(part.getName()).matches()
        && PLAIN.matcher(part.getGenericType().getTypeName()).matches();
  }
}
