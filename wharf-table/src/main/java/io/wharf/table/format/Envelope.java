package io.wharf.table.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The frame of every stored message: magic, format version, message, CRC-32C of all before it. */
public enum Envelope {
  ENTRY("WLOG", 6),
  CHECKPOINT("WCKP", 7),
  CHECKPOINT_PART("WCKF", 1),
  MANIFEST("WMAN", 3),
  POSITION_MAP("WMAP", 1),
  KEY_SET("WKEY", 1),
  KEY_PART_INDEX("WIKI", 1),
  KEY_BLOCK("WIKB", 1),
  LOG_FLOOR("WFLR", 1),
  LOG_SUMMARY("WSUM", 1),
  COLLECTION_PROGRESS("WGCP", 1),
  REDACTION_PROGRESS("WRDP", 1),
  BACKUP_MARKER("WBAK", 1),
  RESTORE_MARKER("WRST", 1);

  private static final int FIRST_VERSION = 1;
  private static final int HEADER_BYTES = 8;
  private static final int CHECKSUM_BYTES = 4;

  private final int magic;

  /** The version that is written. Earlier versions are subsets of it. */
  private final int formatVersion;

  Envelope(String magic, int formatVersion) {
    this.formatVersion = formatVersion;
    this.magic = ByteBuffer.wrap(magic.getBytes(UTF_8)).getInt();
  }

  public byte[] wrap(MessageLite message) {
    return wrapInVersion(message, formatVersion);
  }

  /**
   * Returns the replacement of the object {@code original}. A checkpoint keeps its version, which
   * tells what its writer did not record.
   */
  public byte[] wrapReplacement(byte[] original, MessageLite message) {
    return wrapInVersion(message, this == CHECKPOINT ? getVersion(original) : formatVersion);
  }

  private byte[] wrapInVersion(MessageLite message, int version) {
    int bodyLength = message.getSerializedSize();
    byte[] bytes = new byte[HEADER_BYTES + bodyLength + CHECKSUM_BYTES];
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, bodyLength));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(magic).putInt(version);
    buffer.putInt(HEADER_BYTES + bodyLength, computeChecksum(bytes));
    return bytes;
  }

  public int getCurrentVersion() {
    return formatVersion;
  }

  public boolean hasMagic(byte[] bytes) {
    return bytes.length >= Integer.BYTES && ByteBuffer.wrap(bytes).getInt() == magic;
  }

  /** Returns whether {@code bytes} have this magic number and their checksum. */
  public boolean isIntact(byte[] bytes) {
    return bytes.length >= HEADER_BYTES + CHECKSUM_BYTES
        && hasMagic(bytes)
        && ByteBuffer.wrap(bytes).getInt(bytes.length - CHECKSUM_BYTES) == computeChecksum(bytes);
  }

  /** Returns the format version of {@code bytes}, which {@link #unwrap} has accepted. */
  public static int getVersion(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
  }

  /**
   * The result shares {@code bytes} if it is a checkpoint, its part or a manifest, whose copy would
   * be large.
   */
  public <T> T unwrap(String objectName, byte[] bytes, Parser<T> parser) {
    int bodyLength = bytes.length - HEADER_BYTES - CHECKSUM_BYTES;
    if (!isIntact(bytes)) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" (%d bytes) has a wrong magic number or checksum",
          objectName,
          bytes.length);
    }
    int version = getVersion(bytes);
    if (version < FIRST_VERSION || version > formatVersion) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "object \"%s\" has format version %d, but this release reads only versions up to %d",
          objectName,
          version,
          formatVersion);
    }
    try {
      CodedInputStream input =
          UnsafeByteOperations.unsafeWrap(bytes, HEADER_BYTES, bodyLength).newCodedInput();
      input.enableAliasing(this == CHECKPOINT || this == CHECKPOINT_PART || this == MANIFEST);
      T message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new WharfException(
          SqlState.DATA_CORRUPTED, "object \"%s\" is not a valid message".formatted(objectName), e);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - CHECKSUM_BYTES);
    return (int) checksum.getValue();
  }
}
