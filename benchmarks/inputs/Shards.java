import quarry.api.*;

/** Each task goes over one input so many times, and gives its last byte. */
public record Shards(int passes) implements Task<Long> {
  public Step<Long> run() {
    return Step.all(Inputs.names().stream().map(name -> new One(name, passes)).toList())
        .then(all -> Step.done(all.stream().mapToLong(one -> one).sum()));
  }

  record One(String name, int passes) implements Task<Long> {
    public Step<Long> run() {
      var bytes = Inputs.bytes(name);
      long hash = 1;
      for (int pass = 0; pass < passes; pass++) {
        for (int i = 0; i < bytes.limit(); i++) hash = hash * 31 + bytes.get(i);
      }
      return Step.done(hash == 0 ? -1L : bytes.get(bytes.limit() - 1) & 0xff);
    }
  }
}
