# A schema for the RPC messages

## Problem

The codecs were written by hand and positional, and a node refused every RPC version but its own. One new field
therefore meant stopping the whole cluster.

## Options

`benchmarks/codecs` encodes and decodes one request and its reply through a pooled direct buffer. JMH, three forks of
three iterations, on a busy host:

| Codec | 120 bytes of rows | Allocated | 2,400 bytes of rows | Allocated |
|---|--:|--:|--:|--:|
| Hand-written | 204 ± 35 ns | 344 B | 849 ± 157 ns | 2,624 B |
| SBE 1.33 | 264 ± 80 ns | 416 B | 1,316 ± 484 ns | 2,696 B |
| Protocol Buffers 4.36 | 865 ± 111 ns | 1,766 B | 2,478 ± 563 ns | 8,561 B |

SBE is three times as fast, but the difference is 0.6 µs, against about 50 µs of proxy and agent CPU for each operation.
Its costs are elsewhere. It has no optional message and no union, and the requests have many of both. Variable-length
fields must be accessed in schema order, and by default nothing checks that. Agrona 2 needs access to JDK internals. Both
generators come from Maven Central; `protoc` is a native program there, for Linux, macOS and Windows.

**Protocol Buffers was chosen.** The allocation column shows that it copies a `bytes` field twice more than the others do.
Rows, parameters and COPY data are in PostgreSQL's format, which does not evolve with ours, so they follow the message as
an attachment and are copied once.

## Evolution

- Each side offers a range of RPC versions, and the highest common one is used. Both offers are covered by the
  handshake's HMAC. An optional field needs no version; a new message kind or enum value does.
- The per-connection dictionaries became a slot number and an optional definition.
- The Java records stay the model, so generated classes do not leave `protocol`. The risk is a component that someone
  forgets to map. `MessageSchemaTest` fills every record by reflection, and enums are paired by name when the class loads.
- Control methods remain JSON, which evolves by name. The ID request remains five bytes.

Commit 635fd07 has the hand-written codecs.
