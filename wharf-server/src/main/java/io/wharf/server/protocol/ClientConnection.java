package io.wharf.server.protocol;

import io.netty.channel.Channel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.SessionService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one connection: start-up, authentication, a session, and its end. */
final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int STARTUP_TIMEOUT_SECONDS = 60;
  private static final int CLEARTEXT_PASSWORD = 3;

  private final Channel channel;
  private final FrameDecoder decoder;
  private final InboundQueue queue;
  private final ClientMemory memory;
  private final MessageWriter writer;
  private final Authenticator authenticator;
  private final SessionLimit sessionLimit;
  private final SessionDrain drain;
  private final SessionService sessions;
  private final Future<?> startupTimeout;

  ClientConnection(
      Channel channel,
      FrameDecoder decoder,
      InboundQueue queue,
      ClientMemory memory,
      Authenticator authenticator,
      SessionLimit sessionLimit,
      SessionDrain drain,
      SessionService sessions) {
    this.channel = channel;
    this.decoder = decoder;
    this.queue = queue;
    this.memory = memory;
    this.authenticator = authenticator;
    this.sessionLimit = sessionLimit;
    this.drain = drain;
    this.sessions = sessions;
    writer = new MessageWriter(channel);
    startupTimeout =
        channel
            .eventLoop()
            .schedule(
                () ->
                    queue.close(
                        new WharfException(
                            SqlState.CONNECTION_FAILURE,
                            "start-up did not complete within " + STARTUP_TIMEOUT_SECONDS + " s")),
                STARTUP_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  /** Serves the client until the connection ends. */
  void run() {
    try {
      FrontendMessage message = queue.take();
      int code = message.readInt();
      if (code == FrameDecoder.CANCEL_REQUEST_CODE) {
        sessions.cancelStatement(message.readInt(), message.readInt());
      } else {
        drain.admit(queue);
        admitClient(readStartupParameters(code, message));
      }
    } catch (RuntimeException e) {
      reportFatalError(WharfException.from(e));
    } finally {
      startupTimeout.cancel(false);
      queue.discardMessages();
      memory.close();
      writer.close();
      drain.remove(queue);
    }
  }

  private Map<String, String> readStartupParameters(int version, FrontendMessage message) {
    if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: the server supports 3.0",
          version >>> 16,
          version & 0xFFFF);
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> extensionNames = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith("_pq_.")) {
        extensionNames.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    message.requireEnd();
    if (version != PROTOCOL_VERSION || !extensionNames.isEmpty()) {
      writer.write(
          'v',
          body -> {
            NetworkOrder.appendInt(body, PROTOCOL_VERSION);
            NetworkOrder.appendInt(body, extensionNames.size());
            extensionNames.forEach(name -> MessageWriter.appendString(body, name));
          });
    }
    return parameters;
  }

  private void admitClient(Map<String, String> parameters) {
    String user = parameters.getOrDefault("user", "");
    if (user.isEmpty()) {
      throw new WharfException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
    Authenticator.Client client =
        new Authenticator.Client(user, Authenticator.getClientAddress(channel), false, true);
    Role role =
        authenticator.authenticate(
            client,
            verifier -> ScramAuthenticator.runExchange(verifier, queue::take, writer),
            this::readPassword);
    memory.setUser(user);
    decoder.markAuthenticated();
    startupTimeout.cancel(false);
    AtomicBoolean hasSession = new AtomicBoolean();
    try {
      sessionLimit.acquirePermit(role.isAdministrator());
      try {
        writer.writeAuthentication(0, "");
        runSession(
            user,
            parameters,
            () -> {
              hasSession.set(true);
              authenticator.recordLogin(client, role, null);
            });
      } finally {
        sessionLimit.releasePermit();
      }
    } catch (RuntimeException e) {
      if (!hasSession.get()) {
        authenticator.recordLogin(client, role, WharfException.from(e).getSqlState());
      }
      throw e;
    }
  }

  private String readPassword() {
    writer.writeAuthentication(CLEARTEXT_PASSWORD, "");
    writer.flush();
    FrontendMessage response = queue.take();
    if (response.getType() != 'p') {
      throw new WharfException(SqlState.PROTOCOL_VIOLATION, "expected a password message");
    }
    String password = response.readString();
    response.requireEnd();
    return password;
  }

  private void runSession(String user, Map<String, String> parameters, Runnable openListener) {
    SessionChannel sessionChannel =
        new SessionChannel(
            Authenticator.getClientAddress(channel),
            queue,
            memory,
            writer,
            () -> decoder.markArrivedMessages(channel));
    try (ClientSession session = sessions.openSession(user, parameters, sessionChannel);
        QueryProcessor processor = new QueryProcessor(session, sessionChannel, writer)) {
      openListener.run();
      writer.setCancellationCheck(session::throwIfCanceled);
      Thread watcher =
          Thread.ofVirtual()
              .name("disconnect-watcher")
              .start(() -> cancelAfterDisconnect(session, sessionChannel));
      try {
        writer.write(
            'K',
            body -> {
              NetworkOrder.appendInt(body, session.getProcessId());
              NetworkOrder.appendInt(body, session.getCancelSecret());
            });
        processor.sendReadyForQuery();
        while (processNextMessage(processor, sessionChannel)) {
          // A loop variable would retain the last message while the session is idle.
        }
      } finally {
        watcher.interrupt();
      }
    }
  }

  /** Returns false once the client has ended the session. */
  private boolean processNextMessage(QueryProcessor processor, SessionChannel sessionChannel) {
    FrontendMessage message = takeMessage(processor, sessionChannel);
    if (message.getType() == 'X' || !channel.isOpen()) {
      return false;
    }
    sessionChannel.throwIfTerminated();
    processor.process(message);
    return true;
  }

  /** Ends the session if it stays idle in a transaction for longer than its timeout. */
  private FrontendMessage takeMessage(QueryProcessor processor, SessionChannel sessionChannel) {
    Duration timeout = processor.getIdleTimeout();
    if (timeout.isZero()) {
      return drain.takeMessage(queue, processor);
    }
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(
                () ->
                    sessionChannel.terminate(
                        new WharfException(
                            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                            "terminating connection due to idle-in-transaction timeout")),
                timeout.toMillis(),
                TimeUnit.MILLISECONDS);
    try {
      return drain.takeMessage(queue, processor);
    } finally {
      timer.cancel(false);
    }
  }

  /**
   * Cancels repeatedly, because one cancellation is lost if it precedes the start of the statement.
   */
  private void cancelAfterDisconnect(ClientSession session, SessionChannel sessionChannel) {
    try {
      awaitDisconnect(sessionChannel);
      while (true) {
        session.cancel();
        Thread.sleep(Duration.ofSeconds(1));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The session has ended.
    }
  }

  /**
   * The end of the stream lies behind the unread messages of a full queue, so only a write shows
   * it.
   */
  private void awaitDisconnect(SessionChannel sessionChannel) throws InterruptedException {
    long takenCount = queue.getTakenCount();
    while (!channel.closeFuture().await(1, TimeUnit.SECONDS)) {
      if (queue.isFull() && queue.getTakenCount() == takenCount && !sessionChannel.isCopyingIn()) {
        writer.sendProbe();
      }
      takenCount = queue.getTakenCount();
    }
  }

  private void reportFatalError(WharfException error) {
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOG.error("session of {} failed", channel.remoteAddress(), error);
    } else if (error.getSqlState() == SqlState.INVALID_PASSWORD) {
      LOG.warn("password authentication failed for {}", channel.remoteAddress());
    }
    try {
      writer.writeError("FATAL", error);
      writer.flush();
    } catch (WharfException e) {
      LOG.debug("could not report {}", error, e);
    }
  }
}
