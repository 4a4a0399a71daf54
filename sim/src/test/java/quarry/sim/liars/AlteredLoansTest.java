package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Submission;
import quarry.wire.Task;

/**
 * One member works honestly, but alters what it says about loans. Others pass parts of that on, and
 * none of them may be blamed for it.
 */
class AlteredLoansTest {
  private static final int PEERS = 4;
  private static final JobSpec JOB = JobSpec.of(Shape.BINARY, 256, 700);

  /** Each peer verifies these for itself, but for a task, which only the runtime reads. */
  private static final Set<Descriptor> WHOLE =
      Set.of(Fact.getDescriptor(), Submission.getDescriptor(), Task.getDescriptor());

  private record Alteration(List<FieldDescriptor> path, boolean clears) {}

  private int altered;

  /** Whether the liar is answering, as its sponsor, a demand whose holder will audit the answer. */
  private boolean owesTrail;

  /** Its messages of that kind take the alterations in turn, until each has been made. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "demand",
        "warrant",
        "lend",
        "renew",
        "release",
        "report",
        "result",
        "give_back",
        "take_over"
      })
  void noFieldGetsAnHonestMemberBlamed(String name) {
    FieldDescriptor kind = LoanMessage.getDescriptor().findFieldByName(name);
    List<Alteration> all =
        pathsBelow(List.of(kind)).stream()
            .flatMap(path -> Stream.of(new Alteration(path, true), new Alteration(path, false)))
            .toList();
    for (int seed = 1; altered < all.size(); seed++) {
      assertThat(seed).as("runs, for %d alterations", all.size()).isLessThan(60);
      Grid grid = new Grid(seed, Fleet.uniform(PEERS));
      Host liar =
          lieIn(
              grid,
              loan -> {
                if (!loan.hasField(kind)
                    || altered >= all.size()
                    || (loan.hasWarrant() && !owesTrail)) {
                  return loan;
                }
                return (LoanMessage) alter(loan, all.get(altered++ % all.size()), 0);
              });
      liar.overhear((_, message) -> {
        LoanMessage.Demand demand = message.getWork().getLoan().getDemand();
        owesTrail = demand.getMaxTrailBytes() > 0 && !demand.getTaskId().isEmpty();
      });
      finish(grid, liar);
    }
  }

  /** Whoever shows a ticket can take its loan over. */
  @Test
  void noDemandOrWarrantShowsTheTicketOfAnotherLoan() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Map<Long, List<PeerId>> parties = new HashMap<>();
    Set<Long> shown = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          if (loan.hasLend()) {
            parties.put(loan.getLend().getTicket(), List.of(from.id(), to.id()));
          } else if (loan.hasDemand() || loan.hasWarrant()) {
            (loan.hasDemand() ? loan.getDemand() : loan.getWarrant())
                .getAllFields().values().stream()
                    .flatMap(it -> it instanceof List<?> list ? list.stream() : Stream.of(it))
                    .filter(it -> it instanceof Long && parties.containsKey(it))
                    .map(Long.class::cast)
                    .filter(ticket -> !parties.get(ticket).contains(to.id()))
                    .forEach(shown::add);
          }
          return true;
        });
    finish(grid, grid.hosts().getLast());

    assertThat(grid.world().log().count("loans_warrants_signed")).isGreaterThan(10);
    assertThat(shown).isEmpty();
  }

  private static Host lieIn(Grid grid, UnaryOperator<LoanMessage> change) {
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    liar.machine()
        .wrap(real ->
            real.withNetwork((to, truth) -> {
              Message.Builder told = truth.toBuilder();
              if (truth.getWork().hasLoan() && !to.equals(real.self().peer())) {
                told.getWorkBuilder().setLoan(change.apply(truth.getWork().getLoan()));
              }
              real.network().send(to, told.build());
            }));
    return liar;
  }

  /** A peer distrusts a member only with one of these two events. */
  private static void finish(Grid grid, Host liar) {
    grid.start().newResearcher(0).submit(JOB, 1);
    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(grid.report("altered loans").violations()).isEmpty();
    for (String blame : List.of("loans_false_trails", "peer_messages_malformed")) {
      assertThat(grid.world().log().events(blame))
          .filteredOn(it -> !it.machine().equals(liar.machine()))
          .allMatch(it -> it.detail().contains(liar.machine().identity().toString()));
    }
  }

  private static List<List<FieldDescriptor>> pathsBelow(List<FieldDescriptor> path) {
    List<List<FieldDescriptor>> paths = new ArrayList<>();
    for (FieldDescriptor field : path.getLast().getMessageType().getFields()) {
      List<FieldDescriptor> longer = Stream.concat(path.stream(), Stream.of(field)).toList();
      paths.add(longer);
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && !WHOLE.contains(field.getMessageType())
          && longer.size() < (path.getFirst().getName().matches("renew|report") ? 4 : 3)) {
        paths.addAll(pathsBelow(longer));
      }
    }
    return paths;
  }

  private static com.google.protobuf.Message alter(
      com.google.protobuf.Message message, Alteration alteration, int level) {
    FieldDescriptor field = alteration.path().get(level);
    var builder = message.toBuilder();
    boolean isLast = level == alteration.path().size() - 1;
    if (isLast && alteration.clears()) {
      return builder.clearField(field).build();
    }
    List<?> items =
        field.isRepeated() ? (List<?>) message.getField(field) : List.of(message.getField(field));
    Object item =
        !items.isEmpty()
            ? items.getFirst()
            : field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                ? builder.newBuilderForField(field).build()
                : field.getJavaType() == FieldDescriptor.JavaType.LONG
                    ? (Object) 0L
                    : (Object) ByteString.EMPTY;
    Object changed =
        isLast
            ? junk(field, item)
            : alter((com.google.protobuf.Message) item, alteration, level + 1);
    return (field.isRepeated()
            ? builder.clearField(field).addRepeatedField(field, changed)
            : builder.setField(field, changed))
        .build();
  }

  private static Object junk(FieldDescriptor field, Object value) {
    return switch (field.getJavaType()) {
      case MESSAGE -> ((com.google.protobuf.Message) value).getDefaultInstanceForType();
      case INT -> ~(int) value;
      case LONG -> ~(long) value;
      case FLOAT -> Float.NaN;
      case DOUBLE -> Double.NaN;
      case BOOLEAN -> !(boolean) value;
      case STRING -> "junk".repeat(1000);
      case ENUM -> field.getEnumType().getValues().getLast();
      case BYTE_STRING -> ByteString.copyFromUtf8("junk".repeat(8));
    };
  }
}
