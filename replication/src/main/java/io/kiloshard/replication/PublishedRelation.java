package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import java.util.List;

/**
 * A table as logical decoding describes it.
 *
 * @param identity the columns whose old values an update or a delete has
 */
public record PublishedRelation(
    int oid,
    TableName name,
    boolean hasFullIdentity,
    List<String> columns,
    List<String> identity) {}
