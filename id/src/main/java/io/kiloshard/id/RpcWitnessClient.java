package io.kiloshard.id;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the witnesses of one server number. */
record RpcWitnessClient(ControlClient client, int serverNumber)
    implements SuccessionFence.WitnessClient {
  private static final int TIMEOUT_MILLIS = 2000;

  @Override
  public CompletableFuture<Boolean> confirmHolder(Address witness, long generation) {
    var claim = new HolderWitness.Claim(serverNumber, generation);
    return client
        .callAsync(
            PinnedWitnesses.toSocketAddress(witness),
            HolderWitness.METHOD,
            claim,
            Boolean.class,
            Duration.ofMillis(TIMEOUT_MILLIS))
        .exceptionallyAsync(
            failure -> {
              // The next process at that address reads the generation from ZooKeeper.
              if (isStopped(witness)) {
                return false;
              }
              throw SqlException.from(failure);
            },
            Thread::startVirtualThread);
  }

  /**
   * Returns whether {@code witness} is an address of this machine on which nothing listens. A
   * refused connection would prove nothing, because a firewall refuses too.
   */
  private static boolean isStopped(Address witness) {
    try (var socket = new Socket()) {
      // With this option, only a listening socket conflicts, and the witness can still start.
      socket.setReuseAddress(true);
      InetSocketAddress address = PinnedWitnesses.toSocketAddress(witness);
      if (address.isUnresolved()) {
        address = new InetSocketAddress(witness.host(), witness.port());
      }
      socket.bind(address);
      return address.getAddress().isLoopbackAddress()
          || NetworkInterface.getByInetAddress(address.getAddress()) != null;
    } catch (IOException e) {
      return false;
    }
  }
}
