import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs every search of {@link Model}, and exits with 1 if any ends otherwise than expected. */
final class Check {
  private Check() {}

  public static void main(String[] args) {
    int gateways = args.length == 0 ? 2 : Integer.parseInt(args[0]);
    var checks = new ArrayList<BooleanSupplier>();
    for (Model.Remedy remedy : Model.Remedy.values()) {
      checks.add(() -> safety(remedy, Model.Flaw.NONE, true, gateways));
      checks.add(() -> safety(remedy, Model.Flaw.NONE, false, gateways));
    }
    for (Model.Flaw flaw : Model.Flaw.values()) {
      Model.Remedy remedy =
          switch (flaw) {
            case PASSED_OVER_WITHOUT_A_RECORD -> Model.Remedy.PASS_OVER;
            case SPOILER_OF_ANY_AGE -> Model.Remedy.SPOIL;
            default -> Model.Remedy.WAIT;
          };
      if (flaw != Model.Flaw.NONE) {
        checks.add(() -> safety(remedy, flaw, true, gateways));
      }
    }
    checks.add(
        () -> safety(Model.Remedy.WAIT, Model.Flaw.TAKEN_UP_BY_ANY_RECEIPT, false, gateways));
    checks.add(() -> safety(Model.Remedy.SPOIL, Model.Flaw.ANY_REFUSAL_FREES, true, gateways));
    checks.add(Check::price);
    List<Boolean> passed = checks.parallelStream().map(BooleanSupplier::getAsBoolean).toList();
    System.exit(passed.contains(false) ? 1 : 0);
  }

  private static boolean safety(
      Model.Remedy remedy, Model.Flaw flaw, boolean twoBanks, int gateways) {
    Model.Result result =
        new Model(remedy, flaw, twoBanks, true)
            .search(Model.empty(gateways), Model::breach, Model.A | Model.B);
    boolean expected = result.found().isEmpty() == (flaw == Model.Flaw.NONE);
    System.out.println(
        "%s %s, flaw %s, %s, %,d states: %s"
            .formatted(
                expected ? "ok" : "WRONG",
                remedy,
                flaw,
                twoBanks ? "two banks" : "one bank",
                result.states(),
                result.found().orElse("safe")));
    return expected;
  }

  private static boolean price() {
    return way(Model.Remedy.WAIT, Model.A, 0, false, true)
        & way(Model.Remedy.WAIT, Model.A, 2, false, false)
        & way(Model.Remedy.WAIT, Model.B, 0, false, false)
        & way(Model.Remedy.WAIT, Model.B, 0, true, true)
        & way(Model.Remedy.SPOIL, Model.B, 0, false, true)
        & way(Model.Remedy.SPOIL, Model.B, 2, false, false)
        & way(Model.Remedy.PASS_OVER, Model.B, 2, false, true);
  }

  /** Whether the one signed receipt can be paid, or given up, behind an orphan of leaf A. */
  private static boolean way(
      Model.Remedy remedy, int leaf, int age, boolean person, boolean exists) {
    var model = new Model(remedy, Model.Flaw.NONE, true, person);
    Model.Result result =
        model.search(
            model.orphaned(2, age),
            state -> {
              boolean givenUp = remedy == Model.Remedy.PASS_OVER && (state.invited & leaf) != 0;
              return state.paidLeaves == leaf ? "paid" : givenUp ? "given up" : null;
            },
            leaf);
    boolean expected = result.found().isPresent() == exists;
    System.out.println(
        "%s %s, %s guess, %d minutes old, %s: %s"
            .formatted(
                expected ? "ok" : "WRONG",
                remedy,
                leaf == Model.A ? "right" : "wrong",
                age * 30,
                person ? "with a person" : "no person",
                result.found().orElse("stuck")));
    return expected;
  }
}
