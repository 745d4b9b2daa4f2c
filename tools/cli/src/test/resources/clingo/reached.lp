reached(P, A, B) :- dispatch(P, A, B, _).
reached(P, A, C) :- reached(P, A, B), dispatch(P, B, C, _).
#show row(P, A, B) : reached(P, A, B).
