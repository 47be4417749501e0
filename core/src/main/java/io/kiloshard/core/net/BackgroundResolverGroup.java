package io.kiloshard.core.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names with the JDK on another thread. Netty's default resolver blocks the event
 * loop, so a slow DNS server would make every connection of that loop miss its heartbeats.
 */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  /** A blocking lookup that returns at least one address. */
  interface HostLookup {
    InetAddress[] lookUpHost(String host) throws UnknownHostException;
  }

  private final HostLookup lookup;

  /**
   * Not virtual threads, whose carriers a native lookup blocks. Each pending connect needs one
   * thread.
   */
  private final Executor executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

  BackgroundResolverGroup(HostLookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        completeInBackground(promise, () -> lookup.lookUpHost(host)[0]);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        completeInBackground(promise, () -> List.of(lookup.lookUpHost(host)));
      }
    }.asAddressResolver();
  }

  private <T> void completeInBackground(Promise<T> promise, Callable<T> task) {
    executor.execute(
        () -> {
          try {
            promise.trySuccess(task.call());
          } catch (Exception e) {
            promise.tryFailure(e);
          }
        });
  }
}
