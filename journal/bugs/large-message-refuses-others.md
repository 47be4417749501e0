# One large message made other sessions' statements fail

Found by a model reviewer, as a contradiction between two pages of the manual.

**Symptom.** While one query of a few megabytes was arriving or running, every other session of that proxy got `53300` for a query above 16 KB, and for values or COPY data above 128 KB. A client that stalled after five bytes did the same without end.

**Cause.** The header reserved the estimate for the whole message, and one estimate could equal the whole budget.

**Fix.** An incomplete message reserves only the bytes that have arrived. Large reservations share three quarters of the budget, and the rest stays free for smaller ones.

**Cost.** A message that is refused is now received in full first. Large messages still compete with each other: making one wait could deadlock with a row lock that its transaction holds.

**Tests.** `MessageInputTest`, `LargeResultTest.largeMessageDisplacesOnlyLargeCopyData`.
