package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.GuardedViews;
import quarry.runtime.sandbox.support.JdkFields;

/**
 * Keeps the shape of a {@code TreeMap}'s or {@code TreeSet}'s red-black tree. The shape decides
 * which keys a comparator is asked about, and so what one with a tolerance finds. As a text it has
 * one character for each node, in order: twice its depth, and one more if it is black.
 */
@SuppressWarnings("NonApiType") // It reads the insides of that very class.
final class TreeShapes {
  private static final char FIRST = '0';
  private static final Class<?> NODE =
      new TreeMap<>(Map.of(0, 0)).entrySet().iterator().next().getClass();
  private static final MethodHandle MAP_OF_SET = JdkFields.getter(TreeSet.class, "m");
  private static final MethodHandle PARENT = JdkFields.getter(NODE, "parent");
  private static final MethodHandle IS_BLACK = JdkFields.getter(NODE, "color");
  private static final MethodHandle SET_PARENT = JdkFields.setter(NODE, "parent");
  private static final MethodHandle SET_LEFT = JdkFields.setter(NODE, "left");
  private static final MethodHandle SET_RIGHT = JdkFields.setter(NODE, "right");
  private static final MethodHandle SET_BLACK = JdkFields.setter(NODE, "color");
  private static final MethodHandle SET_ROOT = JdkFields.setter(TreeMap.class, "root");

  private final List<Object> nodes;
  private final String shape;

  /** How many black nodes lie on each path from the root, once one path is known. */
  private int blackHeight = -1;

  private TreeShapes(List<Object> nodes, String shape) {
    this.nodes = nodes;
    this.shape = shape;
  }

  /** Whether its keys and its order are the JDK's, and no key can change. */
  static boolean isPlain(Object tree) {
    TreeMap<?, ?> map = mapOf(tree);
    Comparator<?> order = map.comparator();
    return (order == null || Orders.isSingleton(order))
        && map.keySet().stream()
            .allMatch(key ->
                Traits.isScalar(key)
                    || key instanceof String
                    || key instanceof BigInteger
                    || key instanceof BigDecimal);
  }

  static String of(Object tree) {
    TreeMap<?, ?> map = mapOf(tree);
    StringBuilder shape = new StringBuilder(map.size());
    for (Object node : nodesOf(map)) {
      int code = (boolean) JdkFields.read(IS_BLACK, node) ? 1 : 0;
      for (Object up = JdkFields.read(PARENT, node); up != null; up = JdkFields.read(PARENT, up)) {
        code += 2;
      }
      shape.append((char) (FIRST + code));
    }
    // A new object even if it is empty, since the empty literal is a constant.
    return new String(shape.toString());
  }

  private static TreeMap<?, ?> mapOf(Object tree) {
    return (TreeMap<?, ?>) (tree instanceof TreeMap ? tree : JdkFields.read(MAP_OF_SET, tree));
  }

  private static List<Object> nodesOf(TreeMap<?, ?> map) {
    return map.entrySet().stream().map(GuardedViews::unwrap).toList();
  }

  /**
   * Gives a new tree that shape, if there is one.
   *
   * @throws IllegalArgumentException if it is not that of a red-black tree of this size
   */
  static Object impose(@Nullable String shape, Object tree) {
    if (shape != null) {
      TreeMap<?, ?> map = mapOf(tree);
      require(shape.length() == map.size());
      Object root = new TreeShapes(nodesOf(map), shape).link(0, map.size(), 0, null, 0, false);
      JdkFields.write(SET_ROOT, map, root);
    }
    return tree;
  }

  /** Links the nodes in that range as one subtree, below so many black nodes, and gives its top. */
  private @Nullable Object link(
      int from, int to, int depth, @Nullable Object parent, int blacks, boolean mayBeRed) {
    if (from == to) {
      blackHeight = blackHeight < 0 ? blacks : blackHeight;
      require(blacks == blackHeight);
      return null;
    }
    int top = from;
    while (top < to && (shape.charAt(top) - FIRST) >> 1 != depth) {
      top++;
    }
    // No red-black tree of fewer than 2^31 nodes is deeper.
    require(top < to && depth < 2 * Integer.SIZE);
    boolean isBlack = ((shape.charAt(top) - FIRST) & 1) == 1;
    require(isBlack || mayBeRed);
    Object node = nodes.get(top);
    int below = isBlack ? blacks + 1 : blacks;
    JdkFields.write(SET_PARENT, node, parent);
    JdkFields.write(SET_BLACK, node, isBlack);
    JdkFields.write(SET_LEFT, node, link(from, top, depth + 1, node, below, isBlack));
    JdkFields.write(SET_RIGHT, node, link(top + 1, to, depth + 1, node, below, isBlack));
    return node;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException("no red-black tree has this shape");
    }
  }
}
