package io.kiloshard.bench.run;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.bench.data.Timestamps;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;

/** A typed statement argument in text format. */
record Argument(int typeOid, String text) {
  static Argument ofLong(long value) {
    return new Argument(TypeOids.INT8, Long.toString(value));
  }

  static Argument ofKey(KeyType type, long key) {
    return new Argument(type.typeOid, type.formatKey(key));
  }

  static Argument ofTimestamp(long micros) {
    return new Argument(TypeOids.TIMESTAMPTZ, Timestamps.formatMicros(micros));
  }

  static Argument ofText(String text) {
    return new Argument(TypeOids.VARCHAR, text);
  }

  static Argument ofOrderNumber(long number) {
    return ofText(Dataset.formatOrderNumber(number));
  }

  String toLiteral() {
    return typeOid == TypeOids.INT8 ? text : SqlText.quoteLiteral(text);
  }
}
