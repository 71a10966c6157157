package io.wharf.storage;

class MemoryObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore openEmptyStore() {
    return new MemoryObjectStore();
  }
}
