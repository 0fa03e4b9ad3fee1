package org.tallyway.e2e;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameEndingWith;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** The log's packages, from the bottom up. The first two rooms are modules as well. */
  private static final List<List<String>> LOG_ROOMS =
      List.of(
          List.of("state", "book", "clearing", "ids", "journal", "store", "ref"),
          List.of("windows", "recovery", "lanes"),
          List.of("link"),
          List.of("query"),
          List.of("refs"),
          List.of("control", "brakes", "callers"),
          List.of("dispatch"),
          List.of("intake"),
          List.of("node", ""));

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
  void aRoomOfTheLogUsesNoRoomAboveItsOwn() {
    assertThat(
            PRODUCT.stream()
                .filter(LayeringTest::isOfTheLog)
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> isOfTheLog(use.getTargetClass()))
                .filter(use -> room(use.getTargetClass()) > room(use.getOriginClass()))
                .map(use -> file(use.getOriginClass()) + " -> " + file(use.getTargetClass())))
        .isEmpty();
  }

  /** Each row is the packages of one module, which lie under the gateway's own. */
  @ParameterizedTest
  @ValueSource(strings = {"", "keyed|stripe", "iso"})
  void aBanksAdapterUsesNeitherAnotherModulesNorTheRestOfTheGateway(String own) {
    String adapter = "org\\.tallyway\\.gateway\\.bank\\.?(" + own + ")";
    assertThat(
            PRODUCT.stream()
                .filter(type -> type.getPackageName().matches(adapter))
                .filter(type -> !file(type).equals("BankAdapter"))
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .map(use -> use.getTargetClass().getPackageName())
                .distinct())
        .contains("org.tallyway.gateway.bank")
        .filteredOn(name -> name.startsWith("org.tallyway.gateway"))
        .allMatch(name -> name.matches(adapter) || name.equals("org.tallyway.gateway.bank"));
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

  @Test
  void noCommandReadsATableButThroughItsGuards() {
    noClasses()
        .that()
        .resideInAPackage(packages("cli"))
        .and()
        .haveNameNotMatching(".*\\.JudgedTable")
        .should()
        .callMethodWhere(target(name("open")).and(target(owner(nameEndingWith(".CsvTable")))))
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

  private static boolean isOfTheLog(JavaClass type) {
    return resideInAPackage(packages("log")).test(type);
  }

  private static int room(JavaClass type) {
    String name = type.getPackageName().replaceFirst("org\\.tallyway\\.log\\.?(\\w*).*", "$1");
    return IntStream.range(0, LOG_ROOMS.size())
        .filter(room -> LOG_ROOMS.get(room).contains(name))
        .findFirst()
        .orElseThrow(() -> new AssertionError(type.getPackageName() + " is in no room"));
  }

  private static String file(JavaClass type) {
    return type.getBaseComponentType().getName().replaceFirst(".*\\.(\\w+).*", "$1");
  }

  private static String packages(String module) {
    return "org.tallyway." + module + "..";
  }
}
