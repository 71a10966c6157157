package io.wharf.table.format;

import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.ResidualCopy;
import java.util.List;
import java.util.stream.IntStream;

/** The stored form of erasure batches, and of the steps of their purges. */
public final class ErasureCodec {
  private ErasureCodec() {}

  public static Stored.Checkpoint.Erasures encodeBatches(long tableId, List<ErasureBatch> batches) {
    Stored.Checkpoint.Erasures.Builder stored =
        Stored.Checkpoint.Erasures.newBuilder().setTableId(tableId);
    for (ErasureBatch batch : batches) {
      stored
          .addBatchesBuilder()
          .setTableName(batch.tableName())
          .setFirstSequence(batch.firstSequence())
          .setLastSequence(batch.lastSequence())
          .setFirstMillis(batch.firstMillis())
          .setKeyCount(batch.keyCount())
          .setState(batch.state().name())
          .setStateMillis(batch.stateMillis())
          .setPurgeSequence(batch.purgeSequence())
          .setExpiryMillis(batch.expiryMillis())
          .setWrittenBytes(batch.writtenBytes())
          .setOriginSequence(batch.originSequence())
          .setFirstRunningMillis(batch.firstRunningMillis())
          .setStateRunningMillis(batch.stateRunningMillis());
    }
    return stored.build();
  }

  public static List<ErasureBatch> decodeBatches(Stored.Checkpoint.Erasures stored) {
    return stored.getBatchesList().stream()
        .map(
            batch ->
                new ErasureBatch(
                    batch.getTableName(),
                    batch.getFirstSequence(),
                    batch.getLastSequence(),
                    batch.getFirstMillis(),
                    batch.getKeyCount(),
                    ErasureBatch.State.valueOf(batch.getState()),
                    batch.getStateMillis(),
                    batch.getPurgeSequence(),
                    batch.getExpiryMillis(),
                    batch.getWrittenBytes(),
                    batch.getOriginSequence() > 0
                        ? batch.getOriginSequence()
                        : batch.getFirstSequence(),
                    batch.getFirstRunningMillis(),
                    batch.getStateRunningMillis()))
        .toList();
  }

  public static Stored.ErasureGuard encodeGuard(long tableId, ErasureGuard guard) {
    Stored.ErasureGuard.Builder stored =
        Stored.ErasureGuard.newBuilder().setTableId(tableId).setReleased(guard.isReleased());
    guard.reservedNames().forEach(name -> stored.addReservedNames(name.name()));
    if (guard.reservedNames().stream().anyMatch(name -> !name.schemaName().isEmpty())) {
      guard.reservedNames().forEach(name -> stored.addReservedSchemaNames(name.schemaName()));
    }
    return stored.build();
  }

  public static Change.SetErasureGuard decodeGuard(Stored.ErasureGuard stored) {
    List<ErasureGuard.Name> names =
        IntStream.range(0, stored.getReservedNamesCount())
            .mapToObj(
                index ->
                    new ErasureGuard.Name(
                        index < stored.getReservedSchemaNamesCount()
                            ? stored.getReservedSchemaNames(index)
                            : "",
                        stored.getReservedNames(index)))
            .toList();
    return new Change.SetErasureGuard(
        stored.getTableId(), new ErasureGuard(stored.getReleased(), names));
  }

  public static Stored.ResidualCopies encodeCopies(
      long tableId, long sequence, List<ResidualCopy> copies) {
    Stored.ResidualCopies.Builder stored =
        Stored.ResidualCopies.newBuilder().setTableId(tableId).setSequence(sequence);
    for (ResidualCopy copy : copies) {
      stored.addCopiesBuilder().setKind(copy.kind().name()).setLocation(copy.location());
    }
    return stored.build();
  }

  public static Change.AddResidualCopies decodeAddedCopies(Stored.ResidualCopies stored) {
    return new Change.AddResidualCopies(
        stored.getTableId(), stored.getSequence(), decodeCopies(stored));
  }

  static Change.RemoveResidualCopies decodeRemovedCopies(Stored.ResidualCopies stored) {
    return new Change.RemoveResidualCopies(
        stored.getTableId(), stored.getSequence(), decodeCopies(stored));
  }

  private static List<ResidualCopy> decodeCopies(Stored.ResidualCopies stored) {
    return stored.getCopiesList().stream()
        .map(
            copy -> new ResidualCopy(ResidualCopy.Kind.valueOf(copy.getKind()), copy.getLocation()))
        .toList();
  }

  static Stored.Change.AdvancePurge encodeStep(Change.AdvancePurge step) {
    return Stored.Change.AdvancePurge.newBuilder()
        .setTableId(step.tableId())
        .setState(step.state().name())
        .setLastSequence(step.lastSequence())
        .setExpiryMillis(step.expiryMillis())
        .setWrittenBytes(step.writtenBytes())
        .build();
  }

  static Change.AdvancePurge decodeStep(Stored.Change.AdvancePurge step) {
    return new Change.AdvancePurge(
        step.getTableId(),
        ErasureBatch.State.valueOf(step.getState()),
        step.getLastSequence(),
        step.getExpiryMillis(),
        step.getWrittenBytes());
  }
}
