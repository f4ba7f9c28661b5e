/*
 * Read leases, with no clock. A wait is as long as a lease, so when one ends, so has every lease that
 * was asked for before it began. A lease may also last until then, and none ends sooner here.
 *
 * The model defines HOLDERS, and has the rule lease_from_asking.
 */

typedef Lease {
  bool is_asked;
  bool is_held;
  byte asked_before; /* the waits that began after the question, as a mask */
  byte held_before   /* the same for the question that gave the lease */
};
Lease lease[HOLDERS];

hidden byte holder;

inline ask_for_lease(s) {
  lease[s].is_asked = true;
  lease[s].asked_before = 0
}

inline take_lease(s) {
  lease[s].is_held = true;
  lease[s].held_before = (keeps(lease_from_asking) -> lease[s].asked_before : 0);
  lease[s].is_asked = false;
  lease[s].asked_before = 0
}

inline drop_lease(s) {
  lease[s].is_asked = false;
  lease[s].is_held = false;
  lease[s].asked_before = 0;
  lease[s].held_before = 0
}

inline begin_wait(w) {
  each (holder, 0, HOLDERS - 1) {
    lease[holder].asked_before = lease[holder].asked_before | (lease[holder].is_asked << (w));
    lease[holder].held_before = lease[holder].held_before | (lease[holder].is_held << (w))
  }
}

inline end_wait(w) {
  each (holder, 0, HOLDERS - 1) {
    if
    :: has(lease[holder].held_before, w) ->
       lease[holder].is_held = false;
       lease[holder].held_before = 0
    :: else
    fi;
    if
    :: has(lease[holder].asked_before, w) && keeps(lease_from_asking) ->
       lease[holder].is_asked = false;
       lease[holder].asked_before = 0
    :: else
    fi
  }
}
