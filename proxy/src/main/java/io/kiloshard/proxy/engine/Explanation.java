package io.kiloshard.proxy.engine;

import java.util.ArrayList;
import java.util.List;

/** One node in the output of EXPLAIN. */
public record Explanation(String label, List<String> details, List<Explanation> inputs) {
  public static Explanation ofLeaf(String label, String... details) {
    return new Explanation(label, List.of(details), List.of());
  }

  public static Explanation ofParent(String label, Explanation... inputs) {
    return new Explanation(label, List.of(), List.of(inputs));
  }

  /** Indents the tree as PostgreSQL does. */
  List<String> formatLines() {
    var lines = new ArrayList<>(List.of(label));
    details.forEach(detail -> lines.add("  " + detail));
    for (Explanation input : inputs) {
      String prefix = "  -> ";
      for (String line : input.formatLines()) {
        lines.add(prefix + line);
        prefix = "     ";
      }
    }
    return lines;
  }
}
