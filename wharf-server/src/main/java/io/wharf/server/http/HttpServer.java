package io.wharf.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.wharf.coordinator.client.LoginService;
import io.wharf.server.ldap.LdapDirectory;
import io.wharf.server.protocol.Authenticator;
import io.wharf.server.protocol.ServerOptions;
import io.wharf.server.protocol.SocketListener;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves routes over HTTP/1.1, one request for each connection, with the SQL port's login and TLS.
 * No route reads a request body, so bodies are discarded as they arrive.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final int READ_TIMEOUT_SECONDS = 30;

  private final ServerOptions options;
  private final HttpRouter router;
  private final Semaphore socketPermits;
  private final SocketListener listener;

  /** Starts to accept requests. The first matching route handles each. */
  public HttpServer(ServerOptions options, LoginService logins, List<Route> routes) {
    this(options, logins, null, routes);
  }

  /** Starts to accept requests. {@code directory} is null without LDAP. */
  public HttpServer(
      ServerOptions options,
      LoginService logins,
      @Nullable LdapDirectory directory,
      List<Route> routes) {
    this.options = options;
    router = new HttpRouter(new Authenticator(options, logins, directory), routes);
    socketPermits = new Semaphore(options.maxConnections());
    listener = new SocketListener("http-io", 1, options.bindAddress(), this::acceptClient);
  }

  public int getPort() {
    return listener.getPort();
  }

  @Override
  public void close() {
    listener.close();
  }

  private void acceptClient(Channel channel) {
    if (!socketPermits.tryAcquire()) {
      var _ = channel.close();
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> socketPermits.release());
    SslContext tlsContext = options.tlsContext();
    if (tlsContext != null) {
      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(READ_TIMEOUT_SECONDS), new HttpServerCodec(),
            new HttpServerExpectContinueHandler(), new RequestHandler());
  }

  private void sendReply(Channel channel, HttpRequest request) {
    HttpReply reply = router.handleRequest(request, Authenticator.getClientAddress(channel));
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.statusCode()),
            Unpooled.wrappedBuffer(reply.body()));
    response.headers().set("cache-control", "no-store").set("x-content-type-options", "nosniff");
    reply.headers().forEach(response.headers()::set);
    HttpUtil.setContentLength(response, reply.body().length);
    HttpUtil.setKeepAlive(response, false);
    var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable HttpRequest firstRequest; // Null until its headers have arrived.
    private boolean isReplying;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (firstRequest == null && part instanceof HttpRequest received) {
        firstRequest = received;
      }
      HttpRequest request = firstRequest;
      boolean endsRequest = part instanceof LastHttpContent || part.decoderResult().isFailure();
      if (request != null && endsRequest && !isReplying) {
        isReplying = true;
        if (part.decoderResult().isFailure()) {
          request.setDecoderResult(part.decoderResult());
        }
        context.pipeline().remove(ReadTimeoutHandler.class);
        Thread.ofVirtual().name("http-request").start(() -> sendReply(context.channel(), request));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("closing HTTP connection {}", context.channel(), cause);
      var _ = context.close();
    }
  }
}
