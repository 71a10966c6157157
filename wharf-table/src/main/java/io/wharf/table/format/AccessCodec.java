package io.wharf.table.format;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.RowSecurity;
import io.wharf.table.model.Securable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The stored form of a {@link Change.AccessChange}. */
public final class AccessCodec {
  private AccessCodec() {}

  public static Stored.AccessChange encode(Change.AccessChange change) {
    Stored.AccessChange.Builder stored = Stored.AccessChange.newBuilder();
    return (switch (change) {
          case Change.PutRole(Role role) -> stored.setPutRole(encodeRole(role));
          case Change.DropRole(String name) -> stored.setDropRole(name);
          case Change.SetOwner(Securable object, String ownerName) ->
              stored.setObject(encodeObject(object)).setSetOwner(ownerName);
          case Change.SetRowSecurity(long tableId, RowSecurity next) ->
              stored
                  .setObject(encodeObject(Securable.ofTable(tableId)))
                  .setSetRowSecurity(RowSecurityCodec.encode(next));
          case Change.SetComment comment ->
              stored
                  .setObject(encodeObject(comment.object()))
                  .setSetComment(
                      Stored.AccessChange.Comment.newBuilder()
                          .setColumnKey(comment.columnKey())
                          .setText(comment.text()));
          case Change.Grant grant ->
              stored
                  .setObject(encodeObject(grant.object()))
                  .setGrant(
                      Stored.AccessChange.Grant.newBuilder()
                          .addAllGranteeNames(grant.granteeNames())
                          .addAllPrivileges(
                              grant.privileges().stream().sorted().map(Privilege::name).toList())
                          .setGranted(grant.isGranted()));
        })
        .build();
  }

  public static Change.AccessChange decode(Stored.AccessChange stored) {
    return switch (stored.getKindCase()) {
      case PUT_ROLE -> new Change.PutRole(decodeRole(stored.getPutRole()));
      case DROP_ROLE -> new Change.DropRole(stored.getDropRole());
      case SET_OWNER -> new Change.SetOwner(decodeObject(stored.getObject()), stored.getSetOwner());
      case SET_ROW_SECURITY ->
          new Change.SetRowSecurity(
              stored.getObject().getTableId(), RowSecurityCodec.decode(stored.getSetRowSecurity()));
      case SET_COMMENT ->
          new Change.SetComment(
              decodeObject(stored.getObject()),
              stored.getSetComment().getColumnKey(),
              stored.getSetComment().getText());
      case GRANT ->
          new Change.Grant(
              decodeObject(stored.getObject()),
              List.copyOf(stored.getGrant().getGranteeNamesList()),
              stored.getGrant().getPrivilegesList().stream()
                  .map(Privilege::valueOf)
                  .collect(Collectors.toUnmodifiableSet()),
              stored.getGrant().getGranted());
      case KIND_NOT_SET ->
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a stored change of roles or privileges has a kind that this release cannot read");
    };
  }

  private static Stored.Role encodeRole(Role role) {
    Stored.Role.Builder stored =
        Stored.Role.newBuilder()
            .setId(role.id())
            .setName(role.name())
            .setVersion(role.version())
            .setAdministrator(role.isAdministrator())
            .setCanLogin(role.canLogin())
            .setValidUntilMillis(role.validUntilMillis())
            .setConnectionLimit(role.connectionLimit())
            .addAllGroupNames(role.groupNames())
            .putAllSettings(role.settings())
            .addAllAttributes(role.attributes().stream().map(RoleAttribute::name).toList())
            .addAllAdminNames(role.adminNames());
    if (role.verifier() != null) {
      stored.setVerifier(role.verifier());
    }
    return stored.build();
  }

  private static Role decodeRole(Stored.Role stored) {
    return new Role(
        stored.getId(),
        stored.getName(),
        stored.getVersion(),
        stored.getAdministrator(),
        stored.getCanLogin(),
        stored.hasVerifier() ? stored.getVerifier() : null,
        stored.getValidUntilMillis(),
        stored.getConnectionLimit(),
        Set.copyOf(stored.getGroupNamesList()),
        stored.getSettingsMap(),
        stored.getAttributesList().stream().map(RoleAttribute::valueOf).collect(Collectors.toSet()),
        Set.copyOf(stored.getAdminNamesList()));
  }

  private static Stored.Securable encodeObject(Securable object) {
    return Stored.Securable.newBuilder()
        .setKind(object.kind().name())
        .setTableId(object.tableId())
        .setSchemaName(object.schemaName())
        .setName(object.name())
        .build();
  }

  private static Securable decodeObject(Stored.Securable stored) {
    return new Securable(
        Securable.Kind.valueOf(stored.getKind()),
        stored.getTableId(),
        stored.getSchemaName(),
        stored.getName());
  }
}
