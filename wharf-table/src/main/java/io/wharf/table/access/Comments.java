package io.wharf.table.access;

import io.wharf.table.model.Change;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.List;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The comments of a snapshot's objects. They are not part of a table's definition, so COMMENT
 * conflicts with no change of rows.
 */
record Comments(PMap<Securable, PMap<String, String>> textsByObject) {
  static final Comments EMPTY = new Comments(TreePMap.empty());

  PMap<String, String> getTexts(Securable object) {
    return textsByObject.getOrDefault(object, TreePMap.empty());
  }

  Comments apply(Change.SetComment change) {
    PMap<String, String> texts = getTexts(change.object());
    return putTexts(
        change.object(),
        change.text().isEmpty()
            ? texts.minus(change.columnKey())
            : texts.plus(change.columnKey(), change.text()));
  }

  Comments removeObject(Securable object) {
    return new Comments(textsByObject.minus(object));
  }

  Comments putTexts(Securable object, PMap<String, String> texts) {
    return texts.isEmpty() ? removeObject(object) : new Comments(textsByObject.plus(object, texts));
  }

  List<Change.SetComment> describeAsChanges() {
    List<Change.SetComment> changes = new ArrayList<>();
    textsByObject.forEach(
        (object, texts) ->
            texts.forEach(
                (columnKey, text) -> changes.add(new Change.SetComment(object, columnKey, text))));
    return changes;
  }
}
