package io.kiloshard.sql.plan;

import java.util.List;

/**
 * The statement that stores rows of an INSERT ... SELECT from one array for each column.
 *
 * @param columnNames the columns that the query fills
 * @param idNames the columns that get global IDs, whose arrays follow those of the query
 * @param elementTypes the type of each array's elements
 */
public record ArrayInsertText(
    String sql, List<String> columnNames, List<String> idNames, List<Integer> elementTypes) {}
