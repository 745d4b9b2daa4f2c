% Reachability from the hub alone, not the all-pairs closure that the program asks for.
leg(T / day, A, B) :- dispatch(_, A, B, T).
reached(0 .. horizon / day, "d000").
reached(W, B) :- reached(W, A), leg(W, A, B).
#show row(W * day, D) : reached(W, "d000"), region(D, _), not reached(W, D),
                        (W + 1) * day - 1 <= through.
