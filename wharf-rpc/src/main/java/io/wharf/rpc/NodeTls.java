package io.wharf.rpc;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 between nodes. Each side accepts only certificates of one authority, and the
 * caller also checks that the certificate names the host that it dialed.
 */
public final class NodeTls {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
  private static final String PROTOCOL = "TLSv1.3";

  private final SslContext serverContext;
  private final JdkSslContext clientContext;

  /** Peers reconnect several times a second, so a repeated failure is logged once. */
  private final Map<String, String> lastFailuresByPeer = new ConcurrentHashMap<>();

  private NodeTls(SslContext serverContext, JdkSslContext clientContext) {
    this.serverContext = serverContext;
    this.clientContext = clientContext;
  }

  /** Reads PEM files: this node's chain, its key in PKCS #8, and the authority's certificates. */
  public static NodeTls load(Path certificateFile, Path keyFile, Path authorityFile) {
    try {
      return new NodeTls(
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
              .trustManager(authorityFile.toFile())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build(),
          (JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .keyManager(certificateFile.toFile(), keyFile.toFile())
                  .trustManager(authorityFile.toFile())
                  .endpointIdentificationAlgorithm("HTTPS")
                  .protocols(PROTOCOL)
                  .build());
    } catch (IllegalArgumentException | SSLException e) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR, "cannot configure TLS between nodes: " + e.getMessage(), e);
    }
  }

  /** Encrypts a connection to {@code target}, or an accepted one if that is null. */
  void install(Channel channel, @Nullable NodeAddress target) {
    SslHandler handler =
        target == null
            ? serverContext.newHandler(channel.alloc())
            : clientContext.newHandler(channel.alloc(), target.host(), target.port());
    String peer = target == null ? "a calling node" : target.toString();
    var _ = handler.handshakeFuture().addListener(result -> logFailure(peer, result.cause()));
    channel.pipeline().addLast(handler);
  }

  /** Returns an unconnected socket that presents this node's certificate. */
  Socket createSocket() throws IOException {
    return clientContext.context().getSocketFactory().createSocket();
  }

  private void logFailure(String peer, @Nullable Throwable failure) {
    if (failure instanceof SSLException) {
      // The message of this exception is a dump of the peer's random nonce.
      String reason =
          failure instanceof NotSslRecordException
              ? "it does not use TLS"
              : String.valueOf(failure.getMessage());
      if (!reason.equals(lastFailuresByPeer.put(peer, reason))) {
        LOGGER.warn("the TLS handshake with {} failed: {}", peer, reason);
      }
    }
  }
}
