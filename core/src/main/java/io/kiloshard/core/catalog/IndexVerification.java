package io.kiloshard.core.catalog;

import java.util.List;

/**
 * Asks a proxy to compare a global index with its table.
 *
 * @param indexName as in SQL, with or without its schema
 */
public record IndexVerification(String indexName) {
  public static final String METHOD = "catalog.verify_index";

  /**
   * The result of a verification.
   *
   * @param missingEntryCount the rows without a matching entry
   * @param orphanedEntryCount the entries without a matching row
   * @param isConsistent false if a page could be wrong
   * @param samples a few of the entries that make it inconsistent
   */
  public record Report(
      long rowCount,
      long entryCount,
      long missingEntryCount,
      long orphanedEntryCount,
      boolean isConsistent,
      List<String> samples) {}
}
