package org.tallyway.e2e;

import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives a test class's constructor the one cluster that all such classes share. They run last, so
 * that it is never up beside another. Each test must leave every node running.
 */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SharedCluster.Resolver.class)
@Order(Integer.MAX_VALUE)
@interface SharedCluster {
  /** Starts the cluster on first use. JUnit closes it after the last test. */
  final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Cluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Cluster.class, _ -> start());
    }

    private static Cluster start() {
      try {
        return Cluster.up("--gateways", "2", "--index");
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException("the shared cluster did not start", e);
      }
    }
  }
}
