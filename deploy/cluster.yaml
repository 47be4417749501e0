# Two shards with one standby each. Install the same file on every host, readable only by the
# service account. docs/configuration.md describes every key.
version: 1
secret: REPLACE # with the output of: openssl rand -hex 32
data_directory: /var/lib/kiloshard

tls:
  certificate_file: /etc/kiloshard/host.crt
  key_file: /etc/kiloshard/host.key
  ca_file: /etc/kiloshard/ca.crt

users: # Each needs a password.
  - {name: migrations, password: "", access: migration}
  - {name: shop, password: "", access: application}
  - {name: reports, password: "", access: read_only}

settings:
  proxy_event_loops: 4

# Memory, WAL and vacuum limits are computed from each host. Entries here override them.
postgresql:
  shared_buffers: 16GB # of 64 GB; the default divides that between the primary and the standby
  wal_compression: lz4 # a third less WAL once the data exceeds memory; needs a build with LZ4

nodes:
  - {name: metadata-0, role: metadata, host: control0.example.com}
  - {name: metadata-1, role: metadata, host: control1.example.com}
  - {name: metadata-2, role: metadata, host: control2.example.com}
  - {name: metadata-3, role: metadata, host: proxy0.example.com}
  - {name: metadata-4, role: metadata, host: proxy1.example.com}

  - {name: id-server-0, role: id-server, host: control0.example.com}
  - {name: id-server-1, role: id-server, host: control1.example.com}
  - {name: id-server-2, role: id-server, host: control2.example.com}

  - {name: controller-0, role: controller, host: control0.example.com}
  - {name: controller-1, role: controller, host: control1.example.com}

  - {name: proxy-0, role: proxy, host: proxy0.example.com}
  - {name: proxy-1, role: proxy, host: proxy1.example.com}

  - {name: agent-0, role: agent, host: db0.example.com}
  - {name: shard-0, role: shard, host: db0.example.com, agent: agent-0}
  - {name: shard-1-standby-0, role: shard, host: db0.example.com, port: 5433, agent: agent-0, standby_of: shard-1}

  - {name: agent-1, role: agent, host: db1.example.com}
  - {name: shard-1, role: shard, host: db1.example.com, agent: agent-1}
  - {name: shard-0-standby-0, role: shard, host: db1.example.com, port: 5433, agent: agent-1, standby_of: shard-0}
