package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Description;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps a connection's OIDs on one shard, since drivers cache what an OID means for the life of a
 * connection. After a move of bucket 0, its descriptions and system relations still come from the
 * former home shard. Once that has left the cluster, the connection is closed before it can mix the
 * OIDs of two shards, which a client that never looks one up cannot do.
 */
final class KnownOids {
  private static final Set<String> LOOKUP_NAMES =
      Set.of("pg_type", "regtype", "to_regtype", "format_type");

  /** How a statement uses system relations and OIDs. */
  enum DefinitionUse {
    NONE,
    /** It needs nothing else from the home bucket, so any member can run it. */
    EXCLUSIVE,
    /** It must run on the home shard, with that shard's OIDs. */
    MIXED
  }

  private enum State {
    UNUSED,
    CURRENT,
    /** Used with a shard that has since left the cluster. */
    OUTDATED
  }

  private final SessionGateway gateway;
  private final SessionClient client;
  private State lookups = State.UNUSED;
  private State descriptions = State.UNUSED;

  KnownOids(SessionGateway gateway, SessionClient client) {
    this.gateway = gateway;
    this.client = client;
    gateway.pinOidShard();
  }

  static boolean mayLookUpTypes(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.isIdentifier() && LOOKUP_NAMES.contains(token.value())) {
        return true;
      }
    }
    return false;
  }

  static boolean returnsOids(Description description) {
    List<Description.Field> fields = description.fields();
    return fields != null && fields.stream().anyMatch(field -> field.typeOid() == TypeOids.OID);
  }

  /** Classifies a query. {@code returnsTypeOids} tells whether it converts a type to its OID. */
  static DefinitionUse classifyQuery(Analysis analysis, boolean returnsTypeOids) {
    List<Source> relations =
        analysis.root().getSubtreeSources().stream()
            .filter(source -> source.getTable() != null || source.isHome())
            .toList();
    if (!analysis.hasFeature(Analysis.Feature.WRITES_HOME)
        && !analysis.hasFeature(Analysis.Feature.CALLS_ROUTINE)
        && !analysis.sql().toLowerCase(Locale.ROOT).contains("last_value")
        && relations.stream()
            .allMatch(source -> holdsDefinitions(source) || readsNamedSequenceColumns(source))) {
      return DefinitionUse.EXCLUSIVE;
    }
    return returnsTypeOids || relations.stream().anyMatch(KnownOids::holdsDefinitions)
        ? DefinitionUse.MIXED
        : DefinitionUse.NONE;
  }

  private static boolean holdsDefinitions(Source source) {
    String name = source.getSystemRelationName();
    return name.startsWith("pg_")
        ? !name.equals("pg_sequences") && !name.endsWith("_seq")
        : ((FromItem.TableReference) source.getItem()).names().contains("information_schema");
  }

  /** Tests for a use of {@code pg_sequences} that reads only the columns which it names. */
  private static boolean readsNamedSequenceColumns(Source source) {
    return source.getSystemRelationName().equals("pg_sequences")
        && !source.isReadAsWhole()
        && !source.isInAliasedJoin()
        && source.getColumns().isEmpty();
  }

  /** Must precede each attempt of a statement. */
  void selectShard() {
    if (usesHomeShard()) {
      return;
    }
    if (!gateway.getCatalog().shardIds().contains(gateway.getHomeShardId())) {
      lookups = lookups == State.UNUSED ? lookups : State.OUTDATED;
      descriptions = descriptions == State.UNUSED ? descriptions : State.OUTDATED;
    }
    if (lookups != State.CURRENT && descriptions != State.CURRENT) {
      gateway.pinOidShard();
    }
  }

  private boolean usesHomeShard() {
    return gateway.getHomeShardId() == gateway.findOwner(Buckets.HOME_BUCKET);
  }

  /** Whether no move of bucket 0 affects the connection's statements. */
  boolean isUnaffected() {
    return usesHomeShard() && lookups != State.OUTDATED && descriptions != State.OUTDATED;
  }

  /** Records a statement that relates OIDs to objects, or whose client has done so. */
  void recordLookup() {
    closeIf(lookups == State.OUTDATED || descriptions == State.OUTDATED);
    lookups = State.CURRENT;
  }

  /** Records a statement that has a parameter or a column of a user-defined type. */
  void recordDescription() {
    closeIf(lookups == State.OUTDATED);
    descriptions = descriptions == State.UNUSED ? State.CURRENT : descriptions;
  }

  /** Must precede a use of the OIDs in an earlier description. */
  void checkDescriptions() {
    closeIf(descriptions == State.OUTDATED);
  }

  void checkDefinitionUse(Supplier<DefinitionUse> use) {
    closeIf(!usesHomeShard() && lookups == State.CURRENT && use.get() == DefinitionUse.MIXED);
  }

  private void closeIf(boolean mixesOids) {
    if (mixesOids) {
      var error =
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because a move of bucket 0 has changed the OIDs of its types");
      client.terminate(error);
      throw error;
    }
  }
}
