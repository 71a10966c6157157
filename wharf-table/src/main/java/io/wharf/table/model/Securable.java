package io.wharf.table.model;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Set;

/** An object that has an owner and privileges. The components that its kind lacks are 0 or "". */
public record Securable(Kind kind, long tableId, String schemaName, String name)
    implements Comparable<Securable> {
  public static final Securable DATABASE = new Securable(Kind.DATABASE, 0, "", "");

  private static final Comparator<Securable> ORDER =
      Comparator.comparing(Securable::kind)
          .thenComparingLong(Securable::tableId)
          .thenComparing(Securable::schemaName)
          .thenComparing(Securable::name);

  /** The names are stored. */
  public enum Kind {
    DATABASE,
    SCHEMA,
    TABLE,
    VIEW,
    /** The tables and views that one role will create: ALTER DEFAULT PRIVILEGES. */
    FUTURE_RELATIONS,

    /** A column of a table, whose name is its field id. It has the owner of its table. */
    COLUMN,

    /** An erase domain, whose id is a table id. */
    ERASE_DOMAIN,
    /** A directory or an S3 prefix, whose name ends with '/'. The built-in role owns it. */
    LOCATION;

    /** Returns the privileges that GRANT ALL gives. */
    public Set<Privilege> listPrivileges() {
      return switch (this) {
        case DATABASE -> EnumSet.of(Privilege.CREATE, Privilege.TEMPORARY, Privilege.CONNECT);
        case ERASE_DOMAIN -> EnumSet.of(Privilege.USAGE, Privilege.ERASE);
        case COLUMN -> EnumSet.of(Privilege.INSERT, Privilege.SELECT, Privilege.UPDATE);
        case LOCATION -> EnumSet.of(Privilege.READ, Privilege.WRITE);
        case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
        case TABLE, VIEW, FUTURE_RELATIONS -> EnumSet.range(Privilege.INSERT, Privilege.ERASE);
      };
    }
  }

  public static Securable ofSchema(String schemaName) {
    return new Securable(Kind.SCHEMA, 0, schemaName, "");
  }

  public static Securable ofLocation(String prefix) {
    return new Securable(Kind.LOCATION, 0, "", prefix);
  }

  public static Securable ofTable(long tableId) {
    return new Securable(Kind.TABLE, tableId, "", "");
  }

  public static Securable ofColumn(long tableId, int fieldId) {
    return new Securable(Kind.COLUMN, tableId, "", Integer.toString(fieldId));
  }

  public static Securable ofDomain(long domainId) {
    return new Securable(Kind.ERASE_DOMAIN, domainId, "", "");
  }

  /** Returns the table or the erase domain that {@code table} defines. */
  public static Securable of(TableDefinition table) {
    return EraseDomains.isDomain(table) ? ofDomain(table.id()) : ofTable(table.id());
  }

  public static Securable ofView(String schemaName, String name) {
    return new Securable(Kind.VIEW, 0, schemaName, name);
  }

  public static Securable ofView(ViewDefinition view) {
    return ofView(view.schemaName(), view.name());
  }

  /** An empty {@code schemaName} stands for all schemas. */
  public static Securable ofFutureRelations(String schemaName, String creatorName) {
    return new Securable(Kind.FUTURE_RELATIONS, 0, schemaName, creatorName);
  }

  @Override
  public int compareTo(Securable other) {
    return ORDER.compare(this, other);
  }
}
