package quarry.sim.volunteers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Task;

/**
 * One member repeats what it overhears in a working grid, with fields changed. No peer may throw,
 * and the jobs must end rightly. For a long run: {@code -Dfuzz.seeds=1000}.
 */
class MessageFuzzTest {
  private static final long[] NUMBERS = {
    0, 1, 2, 7, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private SplittableRandom random;
  private int sent;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("fuzz.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void changedMessagesHarmNoPeerAndNoJob(long seed) {
    random = new SplittableRandom(seed);
    Grid grid = new Grid(seed, Fleet.uniform(12)).start();
    Host hostile = grid.hosts().getLast();
    hostile.markDishonest();
    Machine machine = hostile.machine();
    List<quarry.wire.Message> own = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (!own.remove(message) && !to.equals(machine) && sent < 20_000) {
            var changed = (quarry.wire.Message) change(message);
            sent++;
            Runnable send =
                () -> {
                  own.add(changed);
                  machine.env().network().send(to.id(), changed);
                };
            if (from.equals(machine)) {
              // Ahead of the true one, while the other side still waits for that.
              send.run();
            } else {
              machine.env().clock().after(0, send);
            }
          }
          return true;
        });
    for (Shape shape : Shape.DRAWN) {
      grid.newResearcher(0).submit(JobSpec.of(shape, 24, 500), 1);
    }
    grid.world().runFor(4000);
    grid.hosts().getFirst().destroy(false);
    assertThat(grid.finish(3_600_000)).as("finished").isTrue();
    var report = grid.report("fuzz");
    assertThat(report.ok()).as(report.toString()).isTrue();
    assertThat(grid.world().log().count("peer_messages_malformed")).isPositive();
  }

  /** Changes one field, mostly a deep one that is set. */
  private Message change(Message message) {
    List<FieldDescriptor> fields = List.copyOf(message.getAllFields().keySet());
    if (fields.isEmpty() || random.nextInt(12) == 0) {
      fields = message.getDescriptorForType().getFields();
    }
    // Only the runtime reads a task, and the simulator's stand-in for it has no limits.
    if (fields.isEmpty() || message instanceof Task) {
      return message;
    }
    FieldDescriptor field = fields.get(random.nextInt(fields.size()));
    Message.Builder changed = message.toBuilder();
    if (random.nextInt(12) == 0) {
      changed.clearField(field);
    } else if (!field.isRepeated()) {
      changed.setField(field, change(field, message.getField(field)));
    } else if (message.getRepeatedFieldCount(field) > 0) {
      int index = random.nextInt(message.getRepeatedFieldCount(field));
      Object item = message.getRepeatedField(field, index);
      if (random.nextInt(4) == 0) {
        changed.addRepeatedField(field, item);
      } else {
        changed.setRepeatedField(field, index, change(field, item));
      }
    }
    return changed.build();
  }

  private Object change(FieldDescriptor field, Object value) {
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    return switch (field.getJavaType()) {
      case MESSAGE -> change((Message) value);
      case INT -> random.nextInt(4) == 0 ? (int) value + 1 : (int) number;
      case LONG -> random.nextInt(4) == 0 ? (long) value + 1 : number;
      case FLOAT -> number == 7 ? Float.NaN : (float) number;
      case DOUBLE -> number == 7 ? Double.NaN : (double) number;
      case BOOLEAN -> !(boolean) value;
      case STRING -> "\u001b:".repeat(random.nextInt(3) * 500);
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(8));
      case BYTE_STRING -> change((ByteString) value);
    };
  }

  private ByteString change(ByteString value) {
    if (value.isEmpty() || random.nextBoolean()) {
      return value
          .concat(ByteString.copyFrom(new byte[1]))
          .substring(0, random.nextInt(value.size() + 2));
    }
    byte[] bytes = value.toByteArray();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    return ByteString.copyFrom(bytes);
  }
}
