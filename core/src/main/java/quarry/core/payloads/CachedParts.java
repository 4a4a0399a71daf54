package quarry.core.payloads;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.transfer.PartStore;
import quarry.wire.Part;
import quarry.wire.Payload;

/** The cache as transfers see it. A payload is served from its first part on. */
record CachedParts(Cache cache, PayloadDisk disk, WriteWatch writes) implements PartStore {
  @Override
  public boolean has(Part part) {
    Entry entry = cache.find(part.getWhole());
    return entry != null
        && Parts.isSound(part)
        && (entry.here || (entry.arrival != null && entry.arrival.parts.get(part.getNumber() + 1)));
  }

  @Override
  public void read(Part part, Consumer<@Nullable ByteString> done) {
    Entry entry = cache.find(part.getWhole());
    if (entry != null) {
      cache.touch(entry);
    }
    disk.read(part, done);
  }

  @Override
  public void write(Part part, ByteString bytes, Consumer<Written> done) {
    Entry entry = cache.find(part.getWhole());
    if (entry == null || entry.arrival == null) {
      throw new IllegalStateException("a part came that nobody fetches");
    }
    Entry.Arrival arrival = entry.arrival;
    writes.watch(
        ended -> disk.write(part, bytes, ended),
        written -> {
          if (written == Written.STORED && arrival.equals(entry.arrival)) {
            arrival.parts.set(part.getNumber() + 1);
            cache.grow(entry, part.getSize());
          }
          done.accept(written);
        });
  }

  @Override
  public List<PeerId> holders(Payload whole) {
    Entry entry = cache.find(whole);
    return entry == null ? List.of() : entry.sources();
  }
}
