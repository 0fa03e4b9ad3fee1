package org.tallyway.runtime;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Looks a host up as every other program on the machine does, but never on a loop. */
final class HostNames extends InetNameResolver {
  static final AddressResolverGroup<InetSocketAddress> RESOLVERS =
      new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
          return new HostNames(loop).asAddressResolver();
        }
      };

  /** Callers share a look-up, so that a silent name server holds one thread for each name. */
  private static final Map<String, CompletableFuture<List<InetAddress>>> UNDER_WAY =
      new ConcurrentHashMap<>();

  private HostNames(EventExecutor loop) {
    super(loop);
  }

  @Override
  protected void doResolve(String host, Promise<InetAddress> found) {
    resolve(host, found, List::getFirst);
  }

  @Override
  protected void doResolveAll(String host, Promise<List<InetAddress>> found) {
    resolve(host, found, all -> all);
  }

  private static <T> void resolve(
      String host, Promise<T> found, Function<List<InetAddress>, T> choice) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      found.trySuccess(choice.apply(List.of(literal)));
      return;
    }
    var _ =
        UNDER_WAY
            .computeIfAbsent(host, HostNames::lookUp)
            .handle(
                (all, failure) ->
                    failure == null
                        ? found.trySuccess(choice.apply(all))
                        : found.tryFailure(failure));
  }

  private static CompletableFuture<List<InetAddress>> lookUp(String host) {
    var all = new CompletableFuture<List<InetAddress>>();
    Thread.ofPlatform()
        .daemon()
        .name("look-up")
        .start(
            () -> {
              try {
                all.complete(List.of(InetAddress.getAllByName(host)));
              } catch (UnknownHostException | RuntimeException failure) {
                all.completeExceptionally(failure);
              } finally {
                UNDER_WAY.remove(host, all);
              }
            });
    return all;
  }
}
