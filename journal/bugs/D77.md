# D77: a handover paused its partition again and again while the controllers were down

**Found by** a review, and reproduced by killing the controllers during `tallow move`. A writer waited 0.5 s eight times in 12 s.

**Cause.** The primary held requests and resigned. With no answer it served again after 0.5 s, and a second later began anew, since the map still named a successor.

**Fix.** It begins anew only once the controllers have answered a later report. The same run has one pause, and the move ends when they return.

**Test.** The scenario `controllers_die_during_a_handover_and_it_pauses_writers_once`.
