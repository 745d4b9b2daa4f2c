-- What a dashboard asks of the tables that `tallymark connect postgres` keeps.
\echo How far the tables are complete
select program, complete_through from tallymark._progress order by program;

\echo Open cases, by depot and service level
select depot, level, count(*) as cases, min(due) as oldest
from tallymark.cases_open_now group by depot, level order by depot, level;

\echo Alerts of each day, and how many of those parcels have turned up
select a.due::date as day, count(*) as alerts, count(c.at) as closed
from tallymark.alert a
  left join tallymark.cases_open c on (c.parcel, c.due, c.change) = (a.parcel, a.due, 'delete')
group by day order by day;

\echo Likely alerts that a silent depot holds back
select count(*) as held from tallymark.alert_held;
