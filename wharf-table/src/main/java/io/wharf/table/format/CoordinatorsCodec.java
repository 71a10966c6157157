package io.wharf.table.format;

import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import io.wharf.table.model.ProcessIdentity;
import java.util.List;

/** Converts the membership view of the coordinators to and from its stored message. */
public final class CoordinatorsCodec {
  private CoordinatorsCodec() {}

  public static Stored.Coordinators encode(Coordinators coordinators) {
    return Stored.Coordinators.newBuilder()
        .setVersion(coordinators.version())
        .addAllActive(coordinators.active())
        .addAllIncarnations(
            coordinators.incarnations().stream().map(CoordinatorsCodec::encodeIncarnation).toList())
        .addAllRemoved(
            coordinators.removed().stream().map(CoordinatorsCodec::encodeIncarnation).toList())
        .build();
  }

  public static Coordinators decode(Stored.Coordinators stored) {
    return new Coordinators(
        stored.getVersion(),
        List.copyOf(stored.getActiveList()),
        stored.getIncarnationsList().stream().map(CoordinatorsCodec::decodeIncarnation).toList(),
        stored.getRemovedList().stream().map(CoordinatorsCodec::decodeIncarnation).toList());
  }

  private static Stored.Incarnation encodeIncarnation(Incarnation incarnation) {
    return Stored.Incarnation.newBuilder()
        .setId(ValueCodec.encodeUuid(incarnation.id()))
        .setAddress(incarnation.address())
        .setState(incarnation.state().name())
        .setProbeOnly(incarnation.isProbeOnly())
        .setLockFileId(incarnation.process().lockFileId())
        .setPidNamespace(incarnation.process().pidNamespace())
        .setPid(incarnation.process().pid())
        .setStartTime(incarnation.process().startTime())
        .build();
  }

  private static Incarnation decodeIncarnation(Stored.Incarnation stored) {
    return new Incarnation(
        ValueCodec.decodeUuid(stored.getId()),
        stored.getAddress(),
        Incarnation.State.valueOf(stored.getState()),
        stored.getProbeOnly(),
        new ProcessIdentity(
            stored.getLockFileId(),
            stored.getPidNamespace(),
            stored.getPid(),
            stored.getStartTime()));
  }
}
