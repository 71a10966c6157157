package io.wharf.schema;

import io.wharf.type.Type;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The table of {@link TableKind#ERASURE_REQUESTS}, which has a row for each table of each ERASE
 * FROM DOMAIN. It holds no key. A row's update sequence is the version of its request.
 */
public final class ErasureRequests {
  public static final Field DOMAIN_ID = Field.create(1, "domain_id", Type.BIGINT, false);
  public static final Field TABLE_ID = Field.create(2, "table_id", Type.BIGINT, false);
  private static final Field REQUEST_ID = Field.create(3, "request_id", Type.TEXT, true);

  /** The stored columns that {@code system.erasure_requests} shows. */
  public static final List<Field> VISIBLE_FIELDS =
      List.of(
          REQUEST_ID,
          Field.create(4, "domain_name", Type.TEXT, false),
          Field.create(5, "user_name", Type.TEXT, false),
          Field.create(6, "requested_at", Type.TIMESTAMPTZ, false),
          Field.create(7, "key_count", Type.BIGINT, false),
          Field.create(8, "schema_name", Type.TEXT, true),
          Field.create(9, "table_name", Type.TEXT, true),
          Field.create(10, "row_count", Type.BIGINT, false));

  /**
   * Users' tables have random ids. The table is created with the first domain, and never dropped.
   */
  public static final TableDefinition TABLE =
      new TableDefinition(
          1,
          TableKind.SYSTEM_SCHEMA,
          TableKind.ERASURE_REQUESTS.getNamePrefix(),
          1,
          Stream.concat(Stream.of(DOMAIN_ID, TABLE_ID), VISIBLE_FIELDS.stream()).toList(),
          VISIBLE_FIELDS.getLast().id(),
          PartitionSpecs.UNPARTITIONED,
          List.of(),
          List.of(REQUEST_ID.id()),
          Map.of());

  private ErasureRequests() {}
}
