package io.kiloshard.sql.plan;

import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import java.util.ArrayList;
import java.util.List;

/** The literals or parameters that a statement gives to some columns, and how to decode each. */
public record KeyValues(List<KeyKind> kinds, List<KeyValue> values) {
  public KeyValues withValue(int index, KeyValue value) {
    var newValues = new ArrayList<>(values);
    newValues.set(index, value);
    return new KeyValues(kinds, newValues);
  }
}
