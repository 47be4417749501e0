package io.kiloshard.core.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A slot as operators see it.
 *
 * @param processId that of the connection which uses the slot, if any
 * @param lagMicros the age of the confirmed position; null while the slot is being created
 */
public record SlotStatus(
    String name,
    boolean isTemporary,
    @Nullable Integer processId,
    @Nullable String startLsn,
    @Nullable String confirmedLsn,
    @Nullable String lossReason,
    @Nullable Long lagMicros) {
  public static List<SlotStatus> describeSlots(
      SlotRegistry registry, long currentTimestamp, long nowMillis) {
    return registry.withoutAbandonedSlots(nowMillis).slots().stream()
        .map(slot -> describeSlot(slot, currentTimestamp, nowMillis))
        .toList();
  }

  private static SlotStatus describeSlot(Slot slot, long currentTimestamp, long nowMillis) {
    Slot.Lease lease = slot.findValidLease(nowMillis);
    boolean isCreated = slot.isCreated();
    return new SlotStatus(
        slot.name(),
        slot.isTemporary(),
        lease == null ? null : lease.processId(),
        isCreated ? Lsn.format(slot.startLsn()) : null,
        isCreated ? Lsn.format(slot.confirmedLsn()) : null,
        slot.lossReason(),
        isCreated ? Math.max(0, currentTimestamp - slot.getConfirmedTimestamp()) / 1000 : null);
  }
}
