package quarry.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TreeShapesTest {
  private static final Comparator<Integer> NEARLY = (a, b) -> Math.abs(a - b) < 3 ? 0 : a - b;

  @Property(tries = 200)
  @SuppressWarnings("unchecked")
  void aRebuiltTreeAnswersAndGrowsAsItsOriginalDoes(@ForAll Random random) {
    var original = new TreeSet<>(NEARLY);
    for (int i = random.nextInt(300); i > 0; i--) {
      change(original, random.nextInt(-200, 400));
    }
    var copy = (TreeSet<Integer>) Parts.build(Kind.TREE_SET, Parts.of(Kind.TREE_SET, original));
    for (int i = 0; i < 300; i++) {
      int key = random.nextInt(-400, 400);
      assertThat(copy.floor(key)).isEqualTo(original.floor(key));
      change(original, key);
      change(copy, key);
      assertThat(new ArrayList<>(copy)).isEqualTo(new ArrayList<>(original));
    }
  }

  private static void change(Set<Integer> tree, int key) {
    boolean _ = key < 0 ? tree.remove(-key) : tree.add(key);
  }

  /** In turn: too short, two roots, a red root, uneven paths, red below red, and a chain. */
  @Example
  void aShapeThatNoRedBlackTreeHasIsRefused() {
    assertThat(TreeShapes.impose("212", new TreeSet<>(List.of(1, 2, 3)))).hasToString("[1, 2, 3]");
    for (String shape : List.of("21", "211", "303", "312", "124", "135")) {
      assertThatThrownBy(() -> TreeShapes.impose(shape, new TreeSet<>(List.of(1, 2, 3))), shape)
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
