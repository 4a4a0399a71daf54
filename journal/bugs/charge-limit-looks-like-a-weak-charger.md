# A battery at its charge limit counted as one on a weak charger

**Found by** a model that read `Power`. No such laptop was at hand.

**Cause.** "Discharging" under 95% meant battery, even on a charger. Some laptops say that on mains at a limit such as 80%, and would never have worked. A charger whose `online` is 2 was missed too.

**Fix.** The mark is 5% below the threshold at which the kernel would charge the battery.

**Test.** `VolunteerTest.powerIsReadAsTheSystemsReportIt`.
