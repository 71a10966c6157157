/**
 * Wharf's two interfaces to Apache Iceberg. {@link io.wharf.iceberg.IcebergImporter} lists the
 * files of an Iceberg table for adoption. {@link io.wharf.iceberg.RestCatalog} serves Wharf's
 * tables to other engines: a request makes the table's {@code Publisher} write the manifests that
 * changed.
 */
@NullMarked
package io.wharf.iceberg;

import org.jspecify.annotations.NullMarked;
