package io.kiloshard.id;

import io.kiloshard.core.routing.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A listening socket, which only one process can own at a time. A host name does not identify it,
 * since the name can move to another machine.
 *
 * @param networkId the kernel's boot ID and the network namespace
 * @param socketAddress the IP address and the port
 */
record Endpoint(String networkId, String socketAddress) {
  static Endpoint resolveLocal(Address address) {
    var resolved = new InetSocketAddress(address.host(), address.port());
    return new Endpoint(
        readNetworkId(),
        (resolved.isUnresolved() ? UUID.randomUUID() : resolved.getAddress().getHostAddress())
            + ":"
            + address.port());
  }

  /** Returns a value that equals no other if the kernel does not report its identity. */
  private static String readNetworkId() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
          + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException e) {
      return UUID.randomUUID().toString();
    }
  }
}
