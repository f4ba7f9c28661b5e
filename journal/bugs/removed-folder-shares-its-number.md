# A removed folder that was still open had its successor's inode number

**How it showed.** A program had a mounted folder open, which was removed and made again. Old and new had one `st_ino` in 9 to 13 of 20 rounds on ext4, and the old one's mode was 0700.
Release 0.1.0 has only the wrong mode.

**Found by.** A tester of the clients.

**Cause.** A new folder in `kept/` stands in for the removed one and shows its number. The real inode was freed, so the host used the number again.

**Fix.** The server keeps the removed folder open, so its number is not free, and gives the stand-in its mode.

**Test.** `OpenObjects.ARemovedFolderKeepsItsModeAndSharesItsNumberWithNoOther` failed without the fix. The tester's script passed with it.

**Cost.** A descriptor for each removed folder that is open, up to 64. Beyond that, and after the server's restart, such a folder shows a made-up number instead of its old one. Its owner's rights always show as `rwx`.

**Failed attempts.** The first version missed paths that start from the open folder, which showed the stand-in's own number.

**Second reader.** A tester removed and remade open folders through power cuts, kills and copies of the root. No number was shared, and mode 0750 stayed. The set-group-ID bit is not kept.
