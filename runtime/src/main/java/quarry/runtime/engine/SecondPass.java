package quarry.runtime.engine;

import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.wire.Vertex;

/**
 * An {@link OrderedAny} cannot get past a shared task that needs itself, and nor can plain Java. A
 * job that so comes to no end is run again with no order, and any input may then decide a cycle.
 * Only a whole job can be: the outcome of a shared task must not depend on where its cycle is
 * entered.
 */
final class SecondPass {
  /** What the continuation gets in place of a value. */
  static final Rope NO_END = Rope.EMPTY;

  private SecondPass() {}

  /** {@code first} gives the outcome of the call, which is a job's root or a sweep's row. */
  static Node after(Node first, Object call, Codec codec) {
    if (!codec.hasSharedTasks || !codec.mayHideWrites) {
      return first;
    }
    Body again = new Body(Body.SECOND_PASS, Parcel.of(Body.rope(call, Body.RUN, codec)));
    Node node = new Node(Vertex.Kind.THEN, new Object[] {first, again}, first.depth);
    node.use = Body.SECOND_PASS;
    node.spawnedBytes = again.parcel().namedSize();
    return node;
  }

  /** Runs that continuation. */
  static Object resume(Body again, Rope input, int childDepth, Planner planner) {
    if (!input.isSameAs(NO_END)) {
      planner.bytes = input.size();
      return Held.of(input);
    }
    Body root = Body.parse(again.parcel().rope());
    Object[] call = {new Body(root.kind(), root.parcel().unordered())};
    planner.add(again.size());
    return planner.then(new Node(Vertex.Kind.SPAWN, call, childDepth), Body.PROOFREAD);
  }
}
