package io.wharf.table.format;

import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.table.model.RowSecurity;
import java.util.List;

/** The stored form of {@link RowSecurity}. */
final class RowSecurityCodec {
  private RowSecurityCodec() {}

  static Stored.RowSecurity encode(RowSecurity security) {
    return Stored.RowSecurity.newBuilder()
        .setVersion(security.version())
        .setEnabled(security.isEnabled())
        .setForced(security.isForced())
        .addAllPolicies(security.policies().stream().map(RowSecurityCodec::encodePolicy).toList())
        .build();
  }

  static RowSecurity decode(Stored.RowSecurity stored) {
    return new RowSecurity(
        stored.getVersion(),
        stored.getEnabled(),
        stored.getForced(),
        stored.getPoliciesList().stream().map(RowSecurityCodec::decodePolicy).toList());
  }

  private static Stored.RowSecurity.Policy encodePolicy(RowPolicy policy) {
    Stored.RowSecurity.Policy.Builder stored =
        Stored.RowSecurity.Policy.newBuilder()
            .setName(policy.name())
            .setPermissive(policy.isPermissive())
            .addAllRoleNames(policy.roleNames());
    if (policy.command() != null) {
      stored.setCommand(policy.command().name());
    }
    if (policy.using() != null) {
      stored.setUsingCondition(encodeCondition(policy.using()));
    }
    if (policy.check() != null) {
      stored.setCheckCondition(encodeCondition(policy.check()));
    }
    return stored.build();
  }

  private static RowPolicy decodePolicy(Stored.RowSecurity.Policy stored) {
    return new RowPolicy(
        stored.getName(),
        stored.getPermissive(),
        stored.hasCommand() ? Privilege.valueOf(stored.getCommand()) : null,
        List.copyOf(stored.getRoleNamesList()),
        stored.hasUsingCondition() ? decodeCondition(stored.getUsingCondition()) : null,
        stored.hasCheckCondition() ? decodeCondition(stored.getCheckCondition()) : null);
  }

  private static Stored.RowSecurity.Condition encodeCondition(RowPolicy.Condition condition) {
    return Stored.RowSecurity.Condition.newBuilder()
        .setText(DefinitionCodec.encodeView(condition.text()))
        .addAllFieldIds(condition.fieldIds())
        .addAllSourceIds(condition.sourceIds())
        .addAllSourceOwnerIds(condition.sourceOwnerIds())
        .build();
  }

  private static RowPolicy.Condition decodeCondition(Stored.RowSecurity.Condition stored) {
    return new RowPolicy.Condition(
        DefinitionCodec.decodeView(stored.getText()),
        List.copyOf(stored.getFieldIdsList()),
        List.copyOf(stored.getSourceIdsList()),
        List.copyOf(stored.getSourceOwnerIdsList()));
  }
}
