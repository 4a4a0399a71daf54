# Two taps cancelled a job, and the page showed false things

**How it showed.** At phone width "Yes, cancel it" appeared under the finger that had tapped "Cancel job". A failed cancel was silent once another job was chosen. "Crashes recovered" rose with no crash and was 0 after a reload. A long text was shown escaped, and a later conviction never showed.

**Found by** a review of release 0.2.0.

**Cause.** The confirmation replaced the button. The page kept one cancellation, added up a count of its own, parsed only whole strings, and never asked about an ended job again.

**Fix.** The confirmation has a row of its own below the button, which stays. Each job keeps its cancellation. The tile says what it counts, the parts taken back in running jobs, straight from their statuses. A cut string is unescaped, and the chosen job is asked about every ten seconds after its end.

**Test.** `PageTest.twoTapsOnAPhoneCancelNothingAndAFailedCancelStaysOnShow` and `aLongTextIsShownAsTextAndALaterConvictionShows`.

**Cost.** One more request in ten seconds.
