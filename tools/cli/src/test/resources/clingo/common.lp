% Shared by the encodings of the Northgate programs, which were model-written from the comments at
% the top of each. Every depot is closed through `through`; ticks hold up to `horizon`.
#const hour = 3600000.
#const day = 86400000.
#show.

seen(P, T) :- scan(P, _, T, _, _, _, _).
under_way(P, D, T) :- scan(P, D, T, _, S, _, _), S != "delivered".
seen_again(P, T) :- seen(P, T), seen(P, U), T < U, U <= T + day.
overdue(P, D, R, T) :- scan(P, D, T, R, _, Due, _), T > Due.
