package io.kiloshard.id;

import io.kiloshard.core.routing.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Binds witnesses to IP addresses, as hosts of the form {@code name/address}. A host name can move
 * to another machine while the old witness runs on, and a successor must tell that old process. The
 * name remains for TLS. Not thread-safe.
 */
final class PinnedWitnesses {
  private static final String SEPARATOR = "/";

  private final Map<Address, List<Address>> entriesByWitness = new HashMap<>();

  PinnedWitnesses(Set<Address> witnesses) {
    witnesses.forEach(witness -> entriesByWitness.put(witness, List.of(witness)));
  }

  /** Blocks for the lookups. A name that cannot be resolved keeps its last address. */
  Set<Address> resolveWitnesses() {
    entriesByWitness.replaceAll(PinnedWitnesses::resolveWitness);
    return entriesByWitness.values().stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  /** Does not block. The result is unresolved if {@code witness} has no IP address. */
  static InetSocketAddress toSocketAddress(Address witness) {
    String[] parts = witness.host().split(SEPARATOR, 2);
    if (parts.length == 1) {
      return witness.toSocketAddress();
    }
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(parts[0], NetUtil.createByteArrayFromIpAddressString(parts[1])),
          witness.port());
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("witness " + witness + " has an invalid IP address", e);
    }
  }

  private static List<Address> resolveWitness(Address witness, List<Address> previous) {
    InetAddress address = new InetSocketAddress(witness.host(), witness.port()).getAddress();
    if (address == null || NetUtil.createByteArrayFromIpAddressString(witness.host()) != null) {
      return previous;
    }
    var pinned = new Address(witness.host() + SEPARATOR + address.getHostAddress(), witness.port());
    // For a successor on another machine, only the name leads to this machine.
    return address.isLoopbackAddress() ? List.of(pinned, witness) : List.of(pinned);
  }
}
