# A template's `printf` refuses a width that is an argument

**Found** by an independent test of rules.

**How it showed.** `printf "%.*f" 2 $value` gave an error as the text of an alert.

**Cause.** The bound on widths refused every star.

**Fix.** A star is charged by the largest integer among the arguments.

**Cost.** None.

**Test.** `TestTemplatesGiveWhatPrometheusDoes` and `TestACostlyTemplateIsStoppedEarly`.
