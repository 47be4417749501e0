package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.CommonTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns and WITH entries that are visible at one position, innermost first. */
record Scope(
    @Nullable Scope parent, Block block, Namespace namespace, List<CommonTable> commonTables) {
  Scope withNamespace(Namespace newNamespace) {
    return new Scope(parent, block, newNamespace, commonTables);
  }

  /** Returns the scope of the body of this scope's WITH entry at {@code index}. */
  Scope createCommonTableScope(int index) {
    List<CommonTable> visible =
        commonTables.get(index).isRecursive() ? commonTables : commonTables.subList(0, index);
    return new Scope(parent, block, Namespace.EMPTY, visible);
  }
}
