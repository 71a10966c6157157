package io.wharf.storage.file;

/** The location of one {@code deletion-vector-v1} blob in a Puffin object. */
public record DeletionVectorReference(
    String objectName, long offset, int length, int cardinality) {}
