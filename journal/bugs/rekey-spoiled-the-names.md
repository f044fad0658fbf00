# `rekey` emptied `names.json`, or left it to root

Found by an independent test of the operator's tools, by a model: rekey-empties-names and rekey-as-root-hides-names. Rovers went by id from then on, with no word.

**Cause.** It copied the file, onto itself if the announcement lay in the station's folder, and with root as its owner.

**Fix.** It reads the names, writes a new file for the folder's owner, and renames that into place.

**Test.** `names_beside_an_announcement_in_the_station_s_own_folder_are_kept`, which checks the owner when it runs as root. It costs two syncs.
