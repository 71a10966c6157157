package io.wharf.exec.join;

import java.util.Arrays;

/** One chain of all rows, which makes the probe a nested-loop join. */
final class KeylessIndex extends JoinIndex {
  private final BuildPages pages;

  KeylessIndex(BuildPages pages) {
    super(pages);
    this.pages = pages;
  }

  @Override
  void insertPage(int pageIndex) {
    int firstId = BuildPages.getFirstId(pageIndex);
    int lastId = firstId + pages.getPage(pageIndex).rowCount() - 1;
    for (int id = firstId; id < lastId; id++) {
      link(id, id + 1);
    }
    if (pageIndex + 1 < pages.getPageCount()) {
      link(lastId, BuildPages.getFirstId(pageIndex + 1));
    }
  }

  @Override
  Prober openProber() {
    int firstId = pages.getRowCount() == 0 ? BuildPages.NO_ROW : 0;
    return (keys, ids) -> Arrays.fill(ids, 0, keys.rowCount(), firstId);
  }
}
