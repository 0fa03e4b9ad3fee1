package org.tallyway.e2e;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.Set;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.engine.UniqueId;

/**
 * Has CI deal a class's tests out to so many jobs, which run side by side. It suits a class whose
 * tests each start a cluster. Outside CI, all run as usual.
 */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(InParts.Dealer.class)
@interface InParts {
  int value();

  /** JUnit's order is the same in every run of one build, so each test falls to one part. */
  final class Dealer implements ExecutionCondition {
    private static final Set<String> TESTS = Set.of("method", "test-template-invocation");

    private int dealt;

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      Integer part = Integer.getInteger("tallyway.part");
      String kind = UniqueId.parse(context.getUniqueId()).getLastSegment().getType();
      if (part == null || !TESTS.contains(kind)) {
        return ConditionEvaluationResult.enabled("not dealt out");
      }
      int parts = context.getRequiredTestClass().getAnnotation(InParts.class).value();
      return dealt++ % parts == part
          ? ConditionEvaluationResult.enabled("in this part")
          : ConditionEvaluationResult.disabled("in another part");
    }
  }
}
