package org.tallyway.e2e;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Halt;
import org.tallyway.sandbox.crooked.Cheat;

class LayeringTest {
  /** From the bottom up. */
  private static final List<List<String>> ROWS =
      List.of(
          List.of("protocol"),
          List.of("runtime"),
          List.of("client", "replication", "objects", "ceremony", "csv", "spend"),
          List.of("archive", "ledgerapi"),
          List.of("board", "log", "ledger", "gateway", "watch", "reconcile", "records"),
          List.of("sandbox", "migrate"),
          List.of("cli"));

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/org/tallyway/testkit/"))
          .importPackages("org.tallyway");

  @Test
  void everyModuleHasARow() {
    Set<String> modules =
        PRODUCT.stream()
            .map(type -> type.getPackageName().replaceFirst("org\\.tallyway\\.(\\w+).*", "$1"))
            .collect(Collectors.toSet());
    assertThat(modules)
        .containsExactlyInAnyOrderElementsOf(ROWS.stream().flatMap(List::stream).toList());
  }

  @Test
  void aModuleImportsOnlyFromRowsBelowItsOwn() {
    for (int row = 0; row < ROWS.size() - 1; row++) {
      for (String module : ROWS.get(row)) {
        String[] forbidden =
            ROWS.subList(row, ROWS.size()).stream()
                .flatMap(List::stream)
                .filter(other -> !other.equals(module))
                .map(LayeringTest::packages)
                .toArray(String[]::new);
        noClasses()
            .that()
            .resideInAPackage(packages(module))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(forbidden)
            .check(PRODUCT);
      }
    }
  }

  @Test
  void theProtocolAndTheRulesForSpendingHaveNoFileSocketOrClock() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("protocol"), packages("spend"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(PRODUCT);
  }

  @Test
  void theRulesForSpendingTakeNothingFromTheRuntimeButItsHalt() {
    noClasses()
        .that()
        .resideInAPackage(packages("spend"))
        .should()
        .dependOnClassesThat(
            resideInAPackage(packages("runtime")).and(not(belongToAnyOf(Halt.class))))
        .check(PRODUCT);
  }

  /** {@link Cheat} only names the cheats, for the command line. */
  @Test
  void nothingOutsideTheSandboxReachesTheCrookedLog() {
    noClasses()
        .that()
        .resideOutsideOfPackage(packages("sandbox"))
        .should()
        .dependOnClassesThat(
            resideInAPackage(packages("sandbox.crooked")).and(not(equivalentTo(Cheat.class))))
        .check(PRODUCT);
  }

  private static String packages(String module) {
    return "org.tallyway." + module + "..";
  }
}
