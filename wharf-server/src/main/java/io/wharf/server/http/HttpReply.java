package io.wharf.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;

/** A complete response. */
public record HttpReply(int statusCode, Map<String, String> headers, byte[] body) {
  public static HttpReply of(int statusCode, String contentType, String body) {
    return new HttpReply(statusCode, Map.of("content-type", contentType), body.getBytes(UTF_8));
  }

  public static HttpReply ofText(int statusCode, String text) {
    return of(statusCode, "text/plain; charset=utf-8", text);
  }
}
