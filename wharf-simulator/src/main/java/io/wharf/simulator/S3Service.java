package io.wharf.simulator;

import static io.wharf.simulator.S3Reply.formatElement;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * Executes S3 requests on an object store. Unlike S3, every bucket exists, a range must lie inside
 * its object, and unfinished multipart uploads are lost in a restart.
 */
final class S3Service {
  private static final String COPY_SOURCE_HEADER = "x-amz-copy-source";
  private static final int MAX_KEY_BYTES = 1024;
  private static final int MAX_PART_NUMBER = 10_000;
  private static final int MIN_PART_BYTES = 5 << 20;
  private static final String INTERNAL_ERROR_FIELDS =
      formatElement("Code", "InternalError") + formatElement("Message", "injected fault");
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

  private final ObjectStore store;
  private final ObjectListings listings;
  private final Function<S3Request, String> getObjectName;
  private final Map<String, Upload> uploadsById = new ConcurrentHashMap<>();

  private record Upload(
      String bucket, String key, Instant startTime, Map<Integer, ByteBuffer> partsByNumber) {}

  S3Service(ObjectStore store, Function<S3Request, String> getObjectName) {
    this.store = store;
    listings = new ObjectListings(store);
    this.getObjectName = getObjectName;
  }

  S3Reply execute(S3Request request) {
    return execute(request, false);
  }

  /**
   * Returns one of S3's transient errors at random. S3 sends status 200 before it copies an object,
   * completes an upload or deletes a batch, so their errors can also be in the body, or leave it
   * empty.
   */
  S3Reply injectError(S3Request request) {
    boolean hasEarlyStatus =
        request.headers().containsKey(COPY_SOURCE_HEADER)
            || (request.method().equals("POST") && !request.parameters().containsKey("uploads"));
    return switch (hasEarlyStatus ? ThreadLocalRandom.current().nextInt(3) : 0) {
      case 0 -> S3Reply.ofError(503, "SlowDown", "injected fault");
      case 1 -> S3Reply.ofXml(200, "Error", INTERNAL_ERROR_FIELDS);
      default ->
          request.parameters().containsKey("delete")
              ? execute(request, true)
              : S3Reply.ofStatus(200);
    };
  }

  private S3Reply execute(S3Request request, boolean failsKeys) {
    try {
      if (request.key().getBytes(UTF_8).length > MAX_KEY_BYTES) {
        return S3Reply.ofError(400, "KeyTooLongError", request.key());
      }
      if (hasWrongChecksum(request)) {
        return S3Reply.ofError(400, "BadDigest", request.key());
      }
      String uploadId = request.parameters().get("uploadId");
      if (uploadId != null) {
        return continueUpload(request, uploadId);
      }
      if (request.parameters().containsKey("versioning")) {
        return refuseUnsupported(request);
      }
      boolean hasUploads = request.parameters().containsKey("uploads");
      return switch (request.method()) {
        case "GET" ->
            hasUploads
                ? listUploads(request)
                : request.key().isEmpty()
                    ? listings.listPage(request, getObjectName.apply(request))
                    : getObject(request);
        case "PUT" ->
            request.headers().containsKey(COPY_SOURCE_HEADER)
                ? copyObject(request)
                : putObject(request);
        case "POST" ->
            hasUploads
                ? startUpload(request)
                : request.parameters().containsKey("delete")
                    ? deleteObjects(request, failsKeys)
                    : refuseUnsupported(request);
        case "DELETE" -> {
          store.delete(getObjectName.apply(request));
          yield S3Reply.ofStatus(204);
        }
        default -> refuseUnsupported(request);
      };
    } catch (NoSuchFileException _) {
      return S3Reply.ofError(404, "NoSuchKey", request.key());
    } catch (EOFException e) {
      return S3Reply.ofError(416, "InvalidRange", e.toString());
    } catch (IllegalArgumentException e) {
      return S3Reply.ofError(400, "InvalidArgument", e.toString());
    } catch (IOException | WharfException e) {
      return S3Reply.ofError(500, "InternalError", e.toString());
    }
  }

  private static S3Reply refuseUnsupported(S3Request request) {
    return S3Reply.ofError(
        501, "NotImplemented", request.method() + " " + request.key() + " is not simulated");
  }

  private S3Reply getObject(S3Request request) throws IOException {
    String range = request.headers().getFirst("Range");
    if (range == null) {
      byte[] content = store.get(getObjectName.apply(request));
      if (content == null) {
        throw new NoSuchFileException(request.key());
      }
      return new S3Reply(200, Map.of("ETag", computeEntityTag(content)), ByteBuffer.wrap(content));
    }
    Matcher bounds = RANGE.matcher(range);
    if (!bounds.matches()) {
      return refuseUnsupported(request);
    }
    long first = Long.parseLong(bounds.group(1));
    long last = Long.parseLong(bounds.group(2));
    byte[] content =
        store.getRange(getObjectName.apply(request), first, Math.toIntExact(last - first + 1));
    return new S3Reply(
        206,
        Map.of("Content-Range", "bytes " + first + "-" + last + "/*"),
        ByteBuffer.wrap(content));
  }

  private S3Reply putObject(S3Request request) throws IOException {
    String expectedTag = request.headers().getFirst("If-Match");
    if (expectedTag != null) {
      String name = getObjectName.apply(request);
      byte[] current = store.getExisting(name);
      if (!computeEntityTag(current).equals(expectedTag)
          || !store.replaceIfEqual(name, current, request.body().array())) {
        return S3Reply.ofError(412, "PreconditionFailed", request.key());
      }
    } else if (!request.headers().containsKey("If-None-Match")) {
      store.put(getObjectName.apply(request), List.of(request.body()));
    } else if (!store.putIfAbsent(getObjectName.apply(request), request.body().array())) {
      return S3Reply.ofError(412, "PreconditionFailed", request.key());
    }
    return S3Reply.ofStatus(200);
  }

  /** The header has the URL-encoded bucket and key of the source. */
  private S3Reply copyObject(S3Request request) throws IOException {
    byte[] content =
        store.getExisting(URI.create(request.headers().getFirst(COPY_SOURCE_HEADER)).getPath());
    store.put(getObjectName.apply(request), List.of(ByteBuffer.wrap(content)));
    return S3Reply.ofXml(200, "CopyObjectResult", formatElement("ETag", computeEntityTag(content)));
  }

  private static String computeEntityTag(byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    return "\"%x-%d\"".formatted(checksum.getValue(), content.length);
  }

  /** If {@code failsKeys}, the first key and every second one after it get an error. */
  private S3Reply deleteObjects(S3Request request, boolean failsKeys) throws IOException {
    NodeList keys;
    try {
      DocumentBuilderFactory parsers = DocumentBuilderFactory.newDefaultInstance();
      parsers.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      keys =
          parsers
              .newDocumentBuilder()
              .parse(new ByteArrayInputStream(request.body().array()))
              .getElementsByTagName("Key");
    } catch (ParserConfigurationException | SAXException e) {
      return S3Reply.ofError(400, "MalformedXML", e.toString());
    }
    if (keys.getLength() == 0 || keys.getLength() > ObjectStore.MAX_DELETION_COUNT) {
      return S3Reply.ofError(
          400, "MalformedXML", keys.getLength() + " keys are outside the limits");
    }
    List<String> names = new ArrayList<>();
    StringBuilder children = new StringBuilder();
    for (int index = 0; index < keys.getLength(); index++) {
      String key = keys.item(index).getTextContent();
      if (failsKeys && index % 2 == 0) {
        children
            .append("<Error>")
            .append(formatElement("Key", key))
            .append(INTERNAL_ERROR_FIELDS)
            .append("</Error>");
        continue;
      }
      names.add(getObjectName.apply(request) + key);
      children.append("<Deleted>").append(formatElement("Key", key)).append("</Deleted>");
    }
    store.deleteAll(names);
    return S3Reply.ofXml(200, "DeleteResult", children);
  }

  private static boolean hasWrongChecksum(S3Request request) {
    String expected = request.headers().getFirst("x-amz-checksum-crc32c");
    if (expected == null) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(request.body().duplicate());
    return ByteBuffer.wrap(Base64.getDecoder().decode(expected)).getInt()
        != (int) checksum.getValue();
  }

  private S3Reply startUpload(S3Request request) {
    String uploadId = UUID.randomUUID().toString();
    uploadsById.put(
        uploadId,
        new Upload(request.bucket(), request.key(), Instant.now(), new ConcurrentSkipListMap<>()));
    return S3Reply.ofXml(200, "InitiateMultipartUploadResult", formatElement("UploadId", uploadId));
  }

  private S3Reply continueUpload(S3Request request, String uploadId) throws IOException {
    Upload upload = uploadsById.get(uploadId);
    if (upload == null) {
      return S3Reply.ofError(404, "NoSuchUpload", uploadId);
    }
    switch (request.method()) {
      case "PUT" -> {
        int partNumber = Integer.parseInt(request.parameters().getOrDefault("partNumber", ""));
        if (partNumber < 1 || partNumber > MAX_PART_NUMBER) {
          return S3Reply.ofError(400, "InvalidArgument", "part number " + partNumber);
        }
        upload.partsByNumber().put(partNumber, request.body());
        return new S3Reply(200, Map.of("ETag", "\"" + partNumber + "\""), ByteBuffer.allocate(0));
      }
      case "POST" -> {
        List<ByteBuffer> parts = List.copyOf(upload.partsByNumber().values());
        if (parts.reversed().stream().skip(1).anyMatch(part -> part.remaining() < MIN_PART_BYTES)) {
          return S3Reply.ofError(400, "EntityTooSmall", uploadId);
        }
        store.put(getObjectName.apply(request), parts);
        uploadsById.remove(uploadId);
        return S3Reply.ofXml(200, "CompleteMultipartUploadResult", formatElement("ETag", uploadId));
      }
      case "DELETE" -> {
        uploadsById.remove(uploadId);
        return S3Reply.ofStatus(204);
      }
      default -> {
        return refuseUnsupported(request);
      }
    }
  }

  private S3Reply listUploads(S3Request request) {
    StringBuilder children = new StringBuilder(formatElement("IsTruncated", false));
    uploadsById.forEach(
        (uploadId, upload) -> {
          if (upload.bucket().equals(request.bucket())
              && upload.key().startsWith(request.parameters().getOrDefault("prefix", ""))) {
            children
                .append("<Upload>")
                .append(formatElement("Key", upload.key()))
                .append(formatElement("UploadId", uploadId))
                .append(formatElement("Initiated", upload.startTime()))
                .append("</Upload>");
          }
        });
    return S3Reply.ofXml(200, "ListMultipartUploadsResult", children);
  }
}
