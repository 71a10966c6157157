package io.wharf.server.protocol;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression.Constant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive executions of one write, which drivers send without waiting for a reply, and the
 * messages between them. A driver may parse the text again whenever its parameters' types change.
 *
 * <p>Invariant: collecting a message changes no statement or portal, and sends nothing. Every
 * collected message is later processed as usual, except that an Execute that has run as part of the
 * batch only sends its command tag. So a message that is invalid fails in its turn.
 */
final class PendingBatch implements AutoCloseable {
  /** Below the number of source rows from which a statement reserves its read set. */
  private static final int MAX_EXECUTION_COUNT = 4096;

  private static final long MAX_BYTES = 8 << 20;
  private static final int MESSAGE_BYTES = 100;
  private static final int BYTES_PER_CHARACTER = 40;

  /** Prepares the statement with the declared type OIDs, without giving it a name. */
  private final Function<int[], ParsedStatement> preparer;

  private final ParsedStatement statement;
  private final SessionChannel channel;
  private final RowCodec codec;
  private final MemoryAccount memory;
  private final List<FrontendMessage> messages = new ArrayList<>();
  private final List<List<Constant>> executions = new ArrayList<>();
  private final Map<String, ParsedStatement> statementsByName = new HashMap<>();
  private final Map<List<Integer>, ParsedStatement> statementsByOids = new HashMap<>();
  private long byteCount;

  /** Null unless a Bind awaits its Execute. */
  private @Nullable List<Constant> boundParameters;

  /** Starts with {@code execute}, which names {@code portal}. */
  PendingBatch(
      Portal portal,
      FrontendMessage execute,
      SessionChannel channel,
      RowCodec codec,
      Function<int[], ParsedStatement> preparer) {
    this.statement = portal.getStatement();
    this.channel = channel;
    this.codec = codec;
    this.preparer = preparer;
    memory = new MemoryAccount(channel);
    messages.add(execute);
    executions.add(portal.getParameters());
  }

  /** Returns whether {@code message} is a valid Execute of the unnamed portal. */
  static boolean executesUnnamedPortal(FrontendMessage message) {
    return message.getType() == 'E'
        && !message.isRefused()
        && message.getBody().length == 1 + Integer.BYTES
        && message.getBody()[0] == 0;
  }

  /** Returns false if {@code message} ends the batch. */
  boolean tryAdd(FrontendMessage message) {
    try {
      FrontendMessage fields = message.duplicate();
      boolean continuesBatch =
          executions.size() < MAX_EXECUTION_COUNT
              && tryCharge(MESSAGE_BYTES + message.getRetainedBytes())
              && switch (message.getType()) {
                case 'P' -> tryParse(fields);
                case 'B' -> tryBind(fields);
                case 'D' -> true;
                case 'E' -> tryExecute(fields);
                default -> false;
              };
      if (continuesBatch) {
        messages.add(message);
      }
      return continuesBatch;
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      // The message fails again when it is processed. A transaction keeps the loss of a write.
      return false;
    }
  }

  private boolean tryCharge(long addedBytes) {
    byteCount += addedBytes;
    if (byteCount > MAX_BYTES) {
      return false;
    }
    memory.addBytes(addedBytes);
    return true;
  }

  private boolean tryParse(FrontendMessage message) {
    String name = message.readString();
    if (!statement.hasText(message.readString())
        || (!name.isEmpty() && findStatement(name) != null)) {
      return false;
    }
    int[] oids = QueryProcessor.readParameterOids(message);
    ParsedStatement parsed = findStatement(oids);
    if (parsed == null) {
      if (!tryCharge(BYTES_PER_CHARACTER * statement.getRetainedBytes())) {
        return false;
      }
      parsed = preparer.apply(oids);
      statementsByOids.put(Arrays.stream(oids).boxed().toList(), parsed);
    }
    statementsByName.put(name, parsed);
    return true;
  }

  private boolean tryBind(FrontendMessage message) {
    ParsedStatement bound =
        message.readString().isEmpty() ? findStatement(message.readString()) : null;
    if (bound == null
        || !bound.isSameStatement(statement)
        || !tryCharge(
            (long) BYTES_PER_CHARACTER
                    * ParameterSizes.estimateTextLength(
                        message.duplicate(), bound.getParameterTypes())
                + (long) QueryProcessor.PARAMETER_BYTES * bound.getParameterTypes().size())) {
      return false;
    }
    boundParameters = codec.readParameters(message, bound);
    Formats _ = Formats.read(message);
    message.requireEnd();
    return true;
  }

  private boolean tryExecute(FrontendMessage message) {
    if (boundParameters == null || !executesUnnamedPortal(message)) {
      return false;
    }
    executions.add(boundParameters);
    boundParameters = null;
    return true;
  }

  private @Nullable ParsedStatement findStatement(String name) {
    return statementsByName.getOrDefault(name, channel.getStatements().get(name));
  }

  /** Returns null unless a collected Parse message has declared {@code oids}. */
  @Nullable ParsedStatement findStatement(int[] oids) {
    return statementsByOids.get(Arrays.stream(oids).boxed().toList());
  }

  ParsedStatement getStatement() {
    return statement;
  }

  List<FrontendMessage> getMessages() {
    return messages;
  }

  List<List<Constant>> getExecutions() {
    return executions;
  }

  /**
   * Returns the length of a statement text that needs as much {@link PlanMemory} as the executions.
   */
  int estimateTextLength() {
    return (int) (byteCount / BYTES_PER_CHARACTER);
  }

  @Override
  public void close() {
    statementsByOids.values().forEach(ParsedStatement::close);
    memory.close();
  }
}
