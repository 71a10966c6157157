package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PuffinFilesTest {
  private static final String NAME = "data/1/1-ab.puffin";
  private final ObjectStore store = new MemoryObjectStore();

  private List<DeletionVectorReference> write(RoaringBitmap... vectors) throws IOException {
    return PuffinFiles.write(
        store,
        NAME,
        IntStream.range(0, vectors.length)
            .mapToObj(i -> new PuffinFiles.Entry("file" + i, vectors[i]))
            .toList());
  }

  @Test
  void icebergAndWharfReadEachOthersVectors() throws IOException {
    RoaringBitmap[] vectors = {
      RoaringBitmap.bitmapOf(0, Integer.MAX_VALUE),
      RoaringBitmap.bitmapOfRange(5, 200_000),
      RoaringBitmap.bitmapOfUnordered(new SplittableRandom(1).ints(30_000, 0, 100_000).toArray())
    };
    List<DeletionVectorReference> references = write(vectors);

    try (PuffinReader puffin = Puffin.read(new InMemoryInputFile(store.get(NAME))).build()) {
      for (int i = 0; i < vectors.length; i++) {
        BlobMetadata blob = puffin.fileMetadata().blobs().get(i);
        assertThat(blob.type()).isEqualTo("deletion-vector-v1");
        DeleteFile file =
            FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(NAME)
                .withFileSizeInBytes(store.get(NAME).length)
                .withReferencedDataFile(blob.properties().get("referenced-data-file"))
                .withRecordCount(Long.parseLong(blob.properties().get("cardinality")))
                .withContentOffset(blob.offset())
                .withContentSizeInBytes(blob.length())
                .build();
        PositionDeleteIndex index =
            PositionDeleteIndex.deserialize(
                store.getRange(NAME, blob.offset(), (int) blob.length()), file);
        RoaringBitmap positions = new RoaringBitmap();
        index.forEach(position -> positions.add((int) position));

        assertThat(file.referencedDataFile()).isEqualTo("file" + i);
        assertThat(positions.toArray()).isEqualTo(vectors[i].toArray());
        assertThat(PuffinFiles.read(store, references.get(i)).toArray())
            .isEqualTo(vectors[i].toArray());
        assertThat(
                PuffinFiles.decode(
                        Ranges.concatenate(List.of(index.serialize())), references.get(i))
                    .toArray())
            .isEqualTo(vectors[i].toArray());
      }
    }
  }

  @Test
  void aDeletionVectorIsTheUnionOfItsPartsAndMustMatchItsCardinality() throws IOException {
    List<DeletionVectorReference> references =
        write(RoaringBitmap.bitmapOf(1), RoaringBitmap.bitmapOf(2, 3));
    RoaringBitmap inline = RoaringBitmap.bitmapOf(9);

    assertThat(PuffinFiles.read(store, new DeletionVector(4, references, inline)).toArray())
        .containsExactly(1, 2, 3, 9);
    assertThat(inline.toArray()).containsExactly(9);
    assertFailsWith(
        SqlState.DATA_CORRUPTED,
        () -> PuffinFiles.read(store, new DeletionVector(5, references, inline)));
  }

  @Test
  void detectsEveryFlippedBit() throws IOException {
    DeletionVectorReference reference = write(RoaringBitmap.bitmapOf(4, 70_000)).getFirst();
    for (int bit = 0; bit < reference.length() * 8; bit++) {
      byte[] blob = store.getRange(NAME, reference.offset(), reference.length());
      blob[bit / 8] ^= (byte) (1 << (bit % 8));
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> PuffinFiles.decode(blob, reference));
    }
  }
}
