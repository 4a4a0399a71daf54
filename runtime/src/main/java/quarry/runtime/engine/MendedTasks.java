package quarry.runtime.engine;

import quarry.api.Form;
import quarry.model.Malformed;
import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Loan;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.codec.Translation;
import quarry.wire.Failure;
import quarry.wire.SearchTask;
import quarry.wire.Task;

/** Makes a failure's task a task of the mended job. Its payloads have been read in. */
public final class MendedTasks {
  private MendedTasks() {}

  public static Task translate(Task failed, Translation translation) {
    Task.Builder task = failed.toBuilder();
    Body body = Body.parse(Rope.of(failed.getBody()));
    if (body.kind() == Body.SEARCH) {
      Body search = searchAgain(Searches.Parts.of(body), translation);
      return task.setBody(search.rope().bytes()).clearInput().build();
    }
    if (body.kind() == Body.RESUME || body.kind() == Body.RESUME_TWO) {
      Translation.Join join =
          translation.apply(body.parcel().rope().bytes(), failed.getInput(), failed.getDepth());
      return task.setBody(new Body(body.kind(), join.code()).rope().bytes())
          .setInput(join.input().rope().bytes())
          .setDepth(failed.getDepth() + 1)
          .build();
    }
    // Of the ranges, only this kind runs job code, and so only it can fail.
    if (body.kind() == Body.INDEXED_RANGE) {
      var range = (Range.Indexed) Range.decode(body);
      Body maker = translate(range.maker, translation);
      task.setBody(
          new Range.Indexed(range.gate, maker, range.from, range.to, range.batch())
              .encode(translation.to().codec())
              .bytes());
    } else {
      task.setBody(translate(body, translation).rope().bytes());
    }
    if (!failed.getInput().isEmpty()) {
      task.setInput(translation.apply(failed.getInput(), Style.VALUE).rope().bytes());
    }
    return task.build();
  }

  /** For people: what the value of the mended task is. */
  public static String meaningOf(Failure failure) {
    Body body = Body.parse(Rope.of(failure.getTask().getBody()));
    String place = failure.getPathCount() == 0 ? "" : ", in " + failure.getPathList().getLast();
    if (body.kind() != Body.SEARCH) {
      return "the value of the step that failed" + place;
    }
    return Searches.Parts.of(body).task().hasTrace()
        ? "the score of the position at which the search failed" + place
        : "the value of the whole search that failed";
  }

  /**
   * The paths and scores that the task had come to are those of the old rules, so only its start is
   * kept: the search's own, or the position of a game that it was asked about.
   */
  private static Body searchAgain(Searches.Parts failed, Translation translation) {
    SearchTask task = failed.task();
    SearchTask.Explore explore = task.hasFinish() ? task.getFinish() : task.getExplore();
    Form.Goal goal =
        switch (task.getKindCase()) {
          case EXPLORE, FINISH -> explore.getMaximise() ? Form.Goal.MAXIMUM : Form.Goal.MINIMUM;
          case NARROW, PROBE, TRACE ->
              task.getNarrow().getWantsMove() ? Form.Goal.BEST_MOVE : Form.Goal.SCORE;
          case LEAST, NEGATE, CONFER, SEAT, PROOF, KIND_NOT_SET ->
              throw new Malformed("it is a part of a search that runs none of the job's code");
        };
    double limit = explore.getMaximise() ? -explore.getLimit() : explore.getLimit();
    var search = translation.applyToSearch(failed.problem().bytes(), task.getStart());
    Codec codec = translation.to().codec();
    Loan loan = new Loan(new TaskCodec(codec));
    return Searches.first(goal, search.problem(), search.node(), limit, loan);
  }

  private static Body translate(Body body, Translation translation) {
    return new Body(body.kind(), translation.apply(body.parcel().rope().bytes(), Style.TASK));
  }
}
