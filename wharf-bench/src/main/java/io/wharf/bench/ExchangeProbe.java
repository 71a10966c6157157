package io.wharf.bench;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Times a scatter, a shuffle and a gather with only sockets, as the limit of a query on the same
 * machines. The workers form a grid. The first of each row relays the request and the replies.
 */
public final class ExchangeProbe {
  private static final int HEADER_BYTES = Long.BYTES + 5 * Integer.BYTES;
  private static final int CONTROL_BYTES = 1000;
  private static final int TIMEOUT_SECONDS = 20;

  private enum Step {
    START_ROW,
    START_WORKER,
    FIRST_LEVEL,
    SECOND_LEVEL,
    WORKER_REPLY,
    ROW_REPLY
  }

  /**
   * One run, in which each worker computes for {@code workMillis}, and then sends {@code
   * levelBytes} in each of 0, 1 (to all workers) or 2 (along its row, then its column) levels.
   */
  record Round(long id, int workMillis, int levelCount, int levelBytes) {}

  private record Barrier(long roundId, Step step) {}

  /** The workers, and then the driver. */
  private final List<InetSocketAddress> addresses;

  private final int index;
  private final int workerCount;
  private final int rowLength;
  private final Map<Integer, Socket> sockets = new ConcurrentHashMap<>();
  private final Map<Integer, ExecutorService> senders = new ConcurrentHashMap<>();
  private final Map<Barrier, Semaphore> arrivals = new ConcurrentHashMap<>();
  private final LongAdder receivedBytes = new LongAdder();

  ExchangeProbe(List<InetSocketAddress> addresses, int index, ServerSocket server) {
    this.addresses = addresses;
    this.index = index;
    this.workerCount = addresses.size() - 1;
    this.rowLength =
        IntStream.rangeClosed(1, (int) Math.sqrt(workerCount))
            .filter(length -> workerCount % length == 0)
            .max()
            .orElseThrow();
    Thread.startVirtualThread(() -> acceptConnections(server));
  }

  /**
   * Usage: HOST:PORT,... INDEX [ROUNDS WORK_MILLIS:LEVELS:LEVEL_BYTES...]; the last host drives.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments[0].split(",", -1))
            .map(text -> text.split(":", -1))
            .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
            .toList();
    int index = Integer.parseInt(arguments[1]);
    InetSocketAddress address = addresses.get(index);
    ExchangeProbe probe =
        new ExchangeProbe(
            addresses,
            index,
            new ServerSocket(address.getPort(), addresses.size(), address.getAddress()));
    if (index < probe.workerCount) {
      Thread.currentThread().join();
    }
    for (String text : Arrays.copyOfRange(arguments, 3, arguments.length)) {
      int[] fields = Arrays.stream(text.split(":", -1)).mapToInt(Integer::parseInt).toArray();
      int roundCount = Integer.parseInt(arguments[2]);
      Histogram millis = new Histogram(3);
      // The first quarter opens connections and compiles the code.
      for (int count = -roundCount / 4; count < roundCount; count++) {
        long startNanos = System.nanoTime();
        probe.runRound(
            new Round(ThreadLocalRandom.current().nextLong(), fields[0], fields[1], fields[2]));
        if (count >= 0) {
          millis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
      }
      System.out.printf(
          "%s: p50 %d ms, p80 %d ms, slowest %d ms%n",
          text,
          millis.getValueAtPercentile(50),
          millis.getValueAtPercentile(80),
          millis.getMaxValue());
    }
  }

  /** Returns when every worker has received all of its bytes. */
  void runRound(Round round) {
    int[] relays = listPeers(0, rowLength, workerCount / rowLength);
    sendAll(round, Step.START_ROW, relays, CONTROL_BYTES);
    awaitMessages(round, Step.ROW_REPLY, relays.length);
  }

  long getReceivedBytes() {
    return receivedBytes.sum();
  }

  private void handleMessage(Round round, Step step) {
    int[] row = listPeers(index - index % rowLength, 1, rowLength);
    switch (step) {
      case START_ROW -> {
        sendAll(round, Step.START_WORKER, row, CONTROL_BYTES);
        awaitMessages(round, Step.WORKER_REPLY, row.length);
        sendAll(round, Step.ROW_REPLY, new int[] {workerCount}, CONTROL_BYTES);
      }
      case START_WORKER -> {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(round.workMillis());
        while (System.nanoTime() < endNanos) {
          Thread.onSpinWait();
        }
        if (round.levelCount() == 1) {
          exchange(round, Step.FIRST_LEVEL, listPeers(0, 1, workerCount));
        } else if (round.levelCount() == 2) {
          exchange(round, Step.FIRST_LEVEL, row);
          exchange(
              round,
              Step.SECOND_LEVEL,
              listPeers(index % rowLength, rowLength, workerCount / rowLength));
        }
        sendAll(round, Step.WORKER_REPLY, new int[] {row[0]}, CONTROL_BYTES);
      }
      case FIRST_LEVEL, SECOND_LEVEL, WORKER_REPLY, ROW_REPLY ->
          arrivals.computeIfAbsent(new Barrier(round.id(), step), _ -> new Semaphore(0)).release();
    }
  }

  private static int[] listPeers(int firstIndex, int stride, int count) {
    return IntStream.range(0, count).map(offset -> firstIndex + offset * stride).toArray();
  }

  private void exchange(Round round, Step step, int[] peers) {
    sendAll(round, step, peers, round.levelBytes() / peers.length);
    awaitMessages(round, step, peers.length);
  }

  private void awaitMessages(Round round, Step step, int count) {
    Barrier barrier = new Barrier(round.id(), step);
    try {
      if (!arrivals
          .computeIfAbsent(barrier, _ -> new Semaphore(0))
          .tryAcquire(count, TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            "%d messages of %s did not arrive in %d s".formatted(count, step, TIMEOUT_SECONDS));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    } finally {
      arrivals.remove(barrier);
    }
  }

  private void sendAll(Round round, Step step, int[] peers, int payloadBytes) {
    byte[] message =
        ByteBuffer.allocate(HEADER_BYTES + payloadBytes)
            .putLong(round.id())
            .putInt(round.workMillis())
            .putInt(round.levelCount())
            .putInt(round.levelBytes())
            .putInt(step.ordinal())
            .putInt(payloadBytes)
            .array();
    // Each sender starts at another peer, so that none receives from all at once.
    int offset = ThreadLocalRandom.current().nextInt(peers.length);
    for (int count = 0; count < peers.length; count++) {
      int peer = peers[(offset + count) % peers.length];
      senders
          .computeIfAbsent(
              peer, _ -> Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()))
          .execute(() -> sendMessage(peer, message));
    }
  }

  private void sendMessage(int peer, byte[] message) {
    try {
      if (!sockets.containsKey(peer)) {
        Socket socket = new Socket();
        socket.setTcpNoDelay(true);
        socket.connect(addresses.get(peer));
        sockets.put(peer, socket);
      }
      requireNonNull(sockets.get(peer)).getOutputStream().write(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections(ServerSocket server) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> readMessages(socket));
      }
    } catch (IOException e) {
      if (!server.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void readMessages(Socket socket) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(socket.getInputStream()))) {
      while (true) {
        Round round =
            new Round(input.readLong(), input.readInt(), input.readInt(), input.readInt());
        Step step = Step.values()[input.readInt()];
        byte[] payload = new byte[input.readInt()];
        input.readFully(payload);
        receivedBytes.add(payload.length);
        Thread.startVirtualThread(() -> handleMessage(round, step));
      }
    } catch (EOFException _) {
      // The peer has exited.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
