package io.wharf.exec.function;

/**
 * The variant of Bob Jenkins's lookup3 that PostgreSQL's {@code hashtext} uses on little-endian
 * machines.
 */
final class JenkinsHash {
  private static final int BLOCK_BYTES = 12;
  private static final int SEED = 0x9e3779b9 + 3923095;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private JenkinsHash() {}

  static int hashBytes(byte[] data, int start, int end) {
    int initial = SEED + end - start;
    int[] words = {initial, initial, initial};
    int offset = start;
    for (; end - offset >= BLOCK_BYTES; offset += BLOCK_BYTES) {
      for (int index = 0; index < BLOCK_BYTES; index++) {
        addByte(words, index, data[offset + index]);
      }
      for (int step = 0; step < MIX_ROTATIONS.length; step++) {
        int previous = words[(step + 2) % 3];
        words[step % 3] =
            (words[step % 3] - previous) ^ Integer.rotateLeft(previous, MIX_ROTATIONS[step]);
        words[(step + 2) % 3] += words[(step + 1) % 3];
      }
    }
    for (int index = 0; offset + index < end; index++) {
      // The last block leaves the lowest byte of its third word empty.
      addByte(words, index < 8 ? index : index + 1, data[offset + index]);
    }
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int previous = words[(step + 1) % 3];
      words[(step + 2) % 3] =
          (words[(step + 2) % 3] ^ previous) - Integer.rotateLeft(previous, FINAL_ROTATIONS[step]);
    }
    return words[2];
  }

  private static void addByte(int[] words, int index, byte value) {
    words[index / 4] += (value & 0xFF) << (8 * (index % 4));
  }
}
