package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.mapList;

import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.protocol.wire.Values;
import java.util.List;

/** Converts a {@link RowTarget}. */
final class RowTargetCodec {
  private RowTargetCodec() {}

  static Values.RowTarget encodeTarget(RowTarget target) {
    var builder =
        Values.RowTarget.newBuilder()
            .setTable(ValueCodec.encodeTableName(target.table()))
            .setIndexName(target.indexName())
            .addAllEscrowCandidates(target.escrowCandidates());
    for (RowTarget.KeyOperand key : target.keyValues()) {
      builder
          .addKeyValuesBuilder()
          .setColumnTypeOid(key.columnTypeOid())
          .setValue(encodeOperand(key.value()));
    }
    target.increments().forEach(term -> builder.addIncrements(encodeTerm(term)));
    for (RowTarget.Guard guard : target.guards()) {
      builder
          .addGuardsBuilder()
          .setTerm(encodeTerm(guard.term()))
          .setIsLower(guard.isLower())
          .setIsInclusive(guard.isInclusive())
          .setLimit(encodeOperand(guard.limit()));
    }
    RowTarget.LockQuery query = target.lockQuery();
    if (query != null) {
      builder
          .getLockQueryBuilder()
          .setSql(query.sql())
          .addAllParameterIndexes(query.parameterIndexes());
    }
    return builder.build();
  }

  static RowTarget decodeTarget(Values.RowTarget target) {
    return new RowTarget(
        ValueCodec.decodeTableName(target.getTable()),
        target.getIndexName(),
        mapList(
            target.getKeyValuesList(),
            key -> new RowTarget.KeyOperand(key.getColumnTypeOid(), decodeOperand(key.getValue()))),
        mapList(target.getIncrementsList(), RowTargetCodec::decodeTerm),
        mapList(
            target.getGuardsList(),
            guard ->
                new RowTarget.Guard(
                    decodeTerm(guard.getTerm()),
                    guard.getIsLower(),
                    guard.getIsInclusive(),
                    decodeOperand(guard.getLimit()))),
        target.hasLockQuery()
            ? new RowTarget.LockQuery(
                target.getLockQuery().getSql(),
                List.copyOf(target.getLockQuery().getParameterIndexesList()))
            : null,
        List.copyOf(target.getEscrowCandidatesList()));
  }

  private static Values.RowTarget.Term encodeTerm(RowTarget.Term term) {
    return Values.RowTarget.Term.newBuilder()
        .setColumn(term.column())
        .setSubtracts(term.subtracts())
        .setAmount(encodeOperand(term.amount()))
        .build();
  }

  private static RowTarget.Term decodeTerm(Values.RowTarget.Term term) {
    return new RowTarget.Term(
        term.getColumn(), term.getSubtracts(), decodeOperand(term.getAmount()));
  }

  private static Values.RowTarget.Operand encodeOperand(RowTarget.Operand operand) {
    var builder = Values.RowTarget.Operand.newBuilder();
    return operand.constant() != null
        ? builder.setConstant(operand.constant()).build()
        : builder.setParameterIndex(operand.parameterIndex()).build();
  }

  private static RowTarget.Operand decodeOperand(Values.RowTarget.Operand operand) {
    return operand.hasConstant()
        ? RowTarget.Operand.ofConstant(operand.getConstant())
        : RowTarget.Operand.ofParameter(operand.getParameterIndex());
  }
}
